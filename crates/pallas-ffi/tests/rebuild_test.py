"""Uses every part of the Python binding on a real site, through the loss of its server.

The test `system::bindings` runs this script and performs each action that it prints.
"""

import asyncio
import json
import sys
from collections.abc import Awaitable
from concurrent.futures import ThreadPoolExecutor

import pallas
from pallas import Change, ConnectionState, Consistency, Operation, Outcome, RecordKey, Source

TIMEOUT_MS = 120_000
PATIENT = '{"name":"Ñandú Ríos","weight":1.50}'
PHOTO_KEY = pallas.AttachmentKey(collection="patients", id="p-1", name="photo")
PHOTO = bytes(index % 251 for index in range(600_000))


async def wait_for_outcome(device: pallas.Device, write_id: str) -> Outcome:
    receipt = await device.wait_saved(write_id, TIMEOUT_MS)
    assert receipt is not None
    return receipt.outcome


async def wait_for_state(device: pallas.Device, state: ConnectionState) -> None:
    feed = device.follow_status()
    while (await feed.next_status()).state != state:
        pass


async def assert_raises(expected: str, call: Awaitable[object]) -> None:
    try:
        await call
    except pallas.PallasError as error:
        assert isinstance(error, getattr(pallas.PallasError, expected)), error
        return
    raise AssertionError(f"expected {expected}")


async def write_online(device: pallas.Device) -> None:
    await device.set_charging(True)
    await device.set_access_point(5180, "a4:2b:b0:01:02:03")
    await device.put("patients", "p-1", PATIENT)
    await device.put("stock", "ors", '{"count":10}')
    definition = pallas.IndexDefinition(collection="patients", field="name", text=pallas.TextMatching.WORDS)
    await device.define_index("names", definition)
    text = pallas.TextMatching.EXACT
    await device.define_index(
        "lots", pallas.IndexDefinition(collection="stock", field="lot", text=text, later_fields=["count"])
    )
    upload = await device.begin_attachment(PHOTO_KEY, "image/jpeg")
    await upload.append_bytes(PHOTO[:300_000])
    upload = await device.resume_attachment(PHOTO_KEY, upload.get_upload_id())
    await upload.append_bytes(PHOTO[await upload.get_stored_bytes() :])
    assert await upload.get_stored_bytes() == len(PHOTO)
    write_id = await upload.finish()
    assert await upload.finish() == write_id
    assert await wait_for_outcome(device, write_id) == Outcome.APPLIED
    await assert_raises("InvalidRequest", device.put("patients", "p-2", "{"))
    await assert_raises("InvalidRequest", device.get_receipt("not a write id"))
    await device.define_schema("stock", '{"properties":{"count":{"minimum":0}}}')
    assert list(await device.list_schemas()) == ["stock"]
    await assert_raises("InvalidRequest", device.put("stock", "zinc", '{"count":-1}'))
    await device.subscribe("stock", pallas.Selection.PREFIX(collection="stock", prefix=""))
    while (await device.list_subscriptions())[0].position is None:
        await asyncio.sleep(0.05)
    assert (await device.list_subscriptions())[0].age_ms is not None


async def write_offline(device: pallas.Device) -> str:
    write_id = await device.increment("stock", "ors", '{"count":-3}')
    assert await device.wait_saved(write_id, 100) is None
    page = await device.list_records("stock")
    assert (page.source, json.loads(page.items[0].value)) == (Source.LOCAL, {"count": 7})
    assert (await device.list_records("stock", options=pallas.ListOptions(include_peers=True))).items == page.items
    record = (await device.get_with_peers("stock", "ors")).record
    assert record == page.items[0] and (record.peer_changes, record.concurrent_edits) == ([], [])
    await assert_raises("InvalidRequest", device.get_with_peers("stock", "ors", Consistency.CONFIRMED))
    totals = await device.compute_totals(
        "lots", pallas.IndexCondition.EQUAL("[null, 7]"), pallas.Aggregation(sum_fields=["count"])
    )
    assert [(group.record_count, group.sums) for group in totals.groups] == [(1, ["7"])]
    assert [write.write_id for write in (await device.list_writes(pallas.WriteFilter.PENDING)).items] == [write_id]
    await assert_raises("Offline", device.get("stock", "ors", Consistency.CONFIRMED))
    assert not (await device.list_attachments("patients", "p-1")).is_complete
    key = RecordKey(collection="patients", id="p-1")
    return await device.write([Change(key=key, operation=Operation.PUT, value="{}", if_version=0)])


async def verify_rebuilt_site(device: pallas.Device) -> None:
    record = (await device.get("stock", "ors", Consistency.CONFIRMED)).record
    assert record is not None and json.loads(record.value) == {"count": 7}
    page = await device.query_index("names", pallas.IndexCondition.PREFIX("RIO"))
    assert [item.value for item in page.items] == [PATIENT]
    assert len((await device.list_history("stock", "ors")).items) == 2
    [conflict] = (await device.list_conflicts(pallas.ChangeFilter())).items
    assert conflict.previous == (await device.get(conflict.key.collection, conflict.key.id)).record
    await device.put("patients", "p-2", "{}")
    page = await device.list_records("patients", options=pallas.ListOptions(order=pallas.SortOrder.DESCENDING))
    assert ([item.id for item in page.items], page.is_complete) == (["p-2", "p-1"], True)
    await wait_for_outcome(device, await device.resolve_conflict(conflict.position, []))
    assert (await device.list_conflicts(pallas.ChangeFilter())).items == []
    [attachment] = (await device.list_attachments("patients", "p-1")).items
    content = b""
    while part := await device.read_attachment(attachment, len(content)):
        content += part
    assert content == PHOTO


async def verify_cursors(device: pallas.Device) -> None:
    everything = pallas.ChangeFilter()
    first_page = await device.list_changes(everything, 0, 1)
    second, third = (await device.list_changes_from(everything, first_page.cursor, 2)).items
    entry = await device.follow_changes_from(everything, first_page.cursor).next_entry()
    assert entry.position == second.position and entry.cursor is not None
    assert (await device.follow_changes_from(everything, entry.cursor).next_entry()).position == third.position


async def verify_cancelled_calls_lose_no_entry(device: pallas.Device) -> None:
    expected = [entry.position for entry in (await device.list_changes(pallas.ChangeFilter())).items]
    feed = device.follow_changes(pallas.ChangeFilter(), 0)
    for position in expected:
        call = asyncio.create_task(feed.next_entry())
        await asyncio.sleep(0)
        call.cancel()
        await asyncio.wait([call])
        assert (await feed.next_entry() if call.cancelled() else call.result()).position == position


async def verify_only_returned_reads_count_as_seen(device: pallas.Device) -> None:
    """A precondition of version 0 disregards a saved creation only if a read has shown it as pending."""
    for step_count in range(1, 8):
        key = RecordKey(collection="cards", id=str(step_count))
        await device.suspend_network()
        write_id = await device.put(key.collection, key.id, "{}")
        call = asyncio.create_task(device.get(key.collection, key.id))
        for _ in range(step_count):
            await asyncio.sleep(0)
            # The event loop is blocked until the storage thread has finished its queue.
            with ThreadPoolExecutor() as executor:
                executor.submit(asyncio.run, device.list_subscriptions()).result()
        call.cancel()
        await asyncio.wait([call])
        await device.resume_network()
        await wait_for_outcome(device, write_id)
        write_id = await device.write([Change(key=key, operation=Operation.PUT, value="{}", if_version=0)])
        assert await wait_for_outcome(device, write_id) == (Outcome.CONFLICT if call.cancelled() else Outcome.APPLIED)


async def save_write_from_scheduled_job(device: pallas.Device) -> None:
    await device.suspend_network()
    await device.put("notes", "n-1", "{}")
    assert device.get_status().power.next_run_in_ms == 0
    needs = await device.run_scheduled_work(TIMEOUT_MS)
    assert not needs.needs_wake_lock and not needs.needs_multicast_lock and needs.next_run_in_ms > 0
    assert device.get_status().pending_writes == 0


async def main(credential_path: str, data_directory: str, probe_addresses: str) -> None:
    options = pallas.DeviceOptions(
        credential_path=credential_path,
        data_directory=data_directory,
        encryption_key=bytes(range(32)),
        multicast=False,
        probe_addresses=probe_addresses.split(","),
    )
    log = pallas.follow_log()
    device = await pallas.open_device(options)
    feed = device.follow_changes(pallas.ChangeFilter(collection="stock"), 0)
    await write_online(device)
    assert (await feed.next_entry()).operation == Operation.PUT
    first_epoch = device.get_status().epoch

    print("kill-server", flush=True)
    await wait_for_state(device, ConnectionState.OFFLINE)
    conflicting_write_id = await write_offline(device)

    print("start-spare", flush=True)
    assert await wait_for_outcome(device, conflicting_write_id) == Outcome.CONFLICT
    assert (await feed.next_entry()).operation == Operation.INCREMENT
    assert device.get_status().epoch > first_epoch
    await verify_rebuilt_site(device)
    await verify_cancelled_calls_lose_no_entry(device)
    await verify_cursors(device)
    assert (await device.list_findings())[0].headline == "Work is being saved."
    assert "Work is being saved." in await device.render_status_page()
    swahili = pallas.Language("sw-KE", {"sw": "saving = Kazi inahifadhiwa."})
    finding = (await device.list_findings(swahili))[0]
    assert (finding.code, finding.headline) == ("saving", "Kazi inahifadhiwa.")
    assert "El trabajo se está guardando." in await device.render_status_page(pallas.Language("es"))
    assert 'dir="rtl"' in pallas.Language("ar").render_staff_card()
    assert (await log.next_record()).target.startswith("pallas")
    await verify_only_returned_reads_count_as_seen(device)
    await save_write_from_scheduled_job(device)

    await device.shutdown()
    options.encryption_key = bytes(32)
    await assert_raises("Open", pallas.open_device(options))


if __name__ == "__main__":
    asyncio.run(asyncio.wait_for(main(*sys.argv[1:]), 2 * TIMEOUT_MS / 1000))
