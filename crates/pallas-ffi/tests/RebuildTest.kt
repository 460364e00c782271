// Uses the Kotlin binding on a real site, through the loss of its server.
// The test `system::bindings` runs this program and performs each action that it prints.

package pallas

import kotlinx.coroutines.delay
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout

private const val TIMEOUT_MS = 240_000L
private const val PATIENT = """{"name":"Ñandú Ríos","weight":1.50}"""
private val photoKey = AttachmentKey("patients", "p-1", "photo")
private val photo = ByteArray(100_000) { (it % 251).toByte() }

private suspend fun Device.waitForOutcome(writeId: String) = waitSaved(writeId, TIMEOUT_MS.toUInt())?.outcome

private suspend fun writeOnline(device: Device) {
    device.put("patients", "p-1", PATIENT)
    device.put("stock", "ors", """{"count":10}""")
    device.defineIndex("names", IndexDefinition("patients", "name", TextMatching.WORDS))
    check(device.waitForOutcome(device.putAttachment(photoKey, "image/jpeg", photo)) == Outcome.APPLIED)
    check(runCatching { device.put("patients", "p-2", "{") }.exceptionOrNull() is PallasException.InvalidRequest)
    device.suspendNetwork()
    check(device.get("patients", "p-1").source == Source.LOCAL)
    device.resumeNetwork()
    device.subscribe("stock", Selection.Prefix("stock", ""))
    while (device.listSubscriptions().single().position == null) delay(50)
}

private suspend fun writeOffline(device: Device): String {
    val writeId = device.increment("stock", "ors", """{"count":-3}""")
    check(device.getReceipt(writeId) == null)
    val stock = device.listRecords("stock").items.single()
    check(stock.value == """{"count":7}""" && stock.hasPendingWrites)
    check(device.listWrites(WriteFilter.PENDING).items.map { it.writeId } == listOf(writeId))
    return device.write(listOf(Change(RecordKey("patients", "p-1"), Operation.PUT, "{}", ifVersion = 0u)))
}

private suspend fun verifyRebuiltSite(device: Device) {
    check(device.get("stock", "ors", Consistency.CONFIRMED).record?.value == """{"count":7}""")
    check(device.queryIndex("names", IndexCondition.Prefix("RIO")).items.map { it.value } == listOf(PATIENT))
    check(device.listConflicts(ChangeFilter()).items.map { it.key.id } == listOf("p-1"))
    check(device.readAttachment(checkNotNull(device.getAttachment(photoKey)), 0u).contentEquals(photo))
}

private suspend fun runTest(options: DeviceOptions) {
    val log = followLog()
    val device = openDevice(options)
    val changes = device.followChanges(ChangeFilter("stock"), 0u)
    writeOnline(device)
    check(changes.nextEntry().operation == Operation.PUT)
    val firstEpoch = device.getStatus().epoch

    println("kill-server")
    val statuses = device.followStatus()
    while (statuses.nextStatus().state != ConnectionState.OFFLINE) continue
    val conflictingWriteId = writeOffline(device)

    println("start-spare")
    check(device.waitForOutcome(conflictingWriteId) == Outcome.CONFLICT)
    check(changes.nextEntry().operation == Operation.INCREMENT)
    check(device.getStatus().epoch > firstEpoch)
    verifyRebuiltSite(device)
    check(device.listFindings().first().headline in device.renderStatusPage())
    check(device.listFindings(Language("es")).first().headline in device.renderStatusPage(Language("es")))
    check(log.nextRecord().target.startsWith("pallas"))
    device.shutdown()
}

fun main(arguments: Array<String>) {
    val (credentialPath, dataDirectory, addresses) = arguments
    val options = DeviceOptions(credentialPath, dataDirectory, multicast = false, probeAddresses = addresses.split(","))
    runBlocking { withTimeout(TIMEOUT_MS) { runTest(options) } }
}
