"""Times local calls through the Python binding. Usage: measure_calls.py DEVICE_CREDENTIAL NEW_DATA_DIRECTORY"""

import asyncio
import json
import os
import statistics
import sys
import time
from collections.abc import Awaitable, Callable
from functools import partial

import pallas


async def print_median(label: str, sample_count: int, call: Callable[[], Awaitable[object]]) -> None:
    durations = []
    for _ in range(sample_count):
        start_time = time.perf_counter()
        await call()
        durations.append(time.perf_counter() - start_time)
    print(f"{label}: {statistics.median(durations) * 1000:.2f} ms")


async def main(credential_path: str, data_directory: str) -> None:
    options = pallas.DeviceOptions(credential_path=credential_path, data_directory=data_directory, multicast=False)
    device = await pallas.open_device(options)
    for size, sample_count in [(1800, 500), (1_000_000, 9)]:
        value = json.dumps({"text": os.urandom(size // 2).hex()})
        await print_median(f"put, {size} B", sample_count, partial(device.put, "notes", str(size), value))
        await print_median(f"get, {size} B", sample_count, partial(device.get, "notes", str(size)))
    key = pallas.AttachmentKey(collection="notes", id="1", name="photo")
    await print_median("attachment, 10 MB", 3, partial(device.put_attachment, key, "image/jpeg", os.urandom(10**7)))
    await device.shutdown()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
