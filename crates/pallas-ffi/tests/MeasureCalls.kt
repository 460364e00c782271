// Times local calls through the Kotlin binding. Arguments: DEVICE_CREDENTIAL NEW_DATA_DIRECTORY

package pallas

import kotlinx.coroutines.runBlocking
import kotlin.random.Random
import kotlin.system.measureNanoTime

private suspend fun printMedian(
    label: String,
    sampleCount: Int,
    call: suspend () -> Unit,
) {
    val durations = List(sampleCount) { measureNanoTime { call() } }
    println("$label: %.2f ms".format(durations.sorted()[sampleCount / 2] / 1e6))
}

fun main(arguments: Array<String>) =
    runBlocking {
        val device = openDevice(DeviceOptions(arguments[0], arguments[1], multicast = false))
        for ((size, sampleCount) in listOf(1800 to 500, 1_000_000 to 9)) {
            val value = """{"text": "${Random.nextBytes(size / 2).toHexString()}"}"""
            printMedian("put, $size B", sampleCount) { device.put("notes", "$size", value) }
            printMedian("get, $size B", sampleCount) { device.get("notes", "$size") }
        }
        val photo = Random.nextBytes(10_000_000)
        printMedian("attachment, 10 MB", 3) { device.putAttachment(AttachmentKey("notes", "1", "photo"), "image/jpeg", photo) }
        device.shutdown()
    }
