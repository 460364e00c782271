# generate-bindings appends this file to pallas.py.

import functools
import typing


def _defer_reads(method: typing.Any) -> typing.Any:
    """Counts a read as seen only once its task has resumed, because a cancellation discards a completed answer."""

    @functools.wraps(method)
    async def run_read(self: typing.Any, *args: object, **kwargs: object) -> object:
        reads = self.defer_reads()
        answer = await method(reads.get_reader(), *args, **kwargs)
        reads.record_reads()
        return answer

    return run_read


def _wrap_read_methods(device_class: type) -> None:
    record_reads = ("get", "get_with_peers", "list_records", "query_index", "list_indexes")
    for name in (*record_reads, "get_attachment", "list_attachments"):
        setattr(device_class, name, _defer_reads(getattr(device_class, name)))


_wrap_read_methods(globals()["Device"])
