// A tablet's day, against the cloud at CELLSYNC_URL. It exits non-zero if anything is amiss.
//
// The region has the records "valve" at (1, 0, 0) and "pump" at (0, 1, 0).

import cellsync.Cancellation
import cellsync.Capture
import cellsync.CellsyncException
import cellsync.Device
import cellsync.GroupCount
import cellsync.Like
import cellsync.Options
import cellsync.Scope
import cellsync.SyncProgress
import cellsync.SyncWatcher
import cellsync.exportCaptures
import java.net.InetAddress
import java.net.ServerSocket
import java.time.Duration
import java.util.concurrent.CompletableFuture
import kotlin.math.abs

val MINUTE: Duration = Duration.ofMinutes(1)

inline fun <reified E : CellsyncException> refused(call: () -> Unit): String {
    val error = runCatching(call).exceptionOrNull()
    check(error is E) { "expected ${E::class.simpleName}, but got $error" }
    return error.message.orEmpty()
}

fun main(args: Array<String>) {
    val folder = args.single()
    val options = Options(
        cloud = listOf(System.getenv("CELLSYNC_URL")),
        token = System.getenv("CELLSYNC_TOKEN"),
        autoSync = false,
    )
    val photo = floatArrayOf(0.1f, 0.2f, 0.9f)

    Device.open(folder, options).use { device ->
        val ids = device.add(listOf(Capture(photo, key = "leak", payload = """{"kind":"photo"}""")))
        check(device.search(photo).hits.map { it.id } == ids) { "an add is searchable at once" }
        check(device.status().pending == 1uL)
        check(device.list(pending = true).records.map { it.id } == ids)

        refused<CellsyncException.InUse> { Device.open(folder, options) }
        refused<CellsyncException.Forbidden> { device.delete(listOf("valve")) }
        check("2 values" in refused<CellsyncException.Invalid> { device.search(floatArrayOf(1f, 2f)) })
        val halfAnEmoji = "leak \uD83D"
        refused<CellsyncException.Invalid> { device.add(listOf(Capture(photo, key = halfAnEmoji))) }
        refused<CellsyncException.Invalid> { device.search(text = halfAnEmoji) }
        val cancelled = Cancellation().apply { cancel() }
        refused<CellsyncException.Stopped> { device.sync(MINUTE, cancellation = cancelled) }
        val closed = Cancellation().apply { close() }
        closed.cancel()
        refused<CellsyncException.Stopped> { device.sync(MINUTE, cancellation = closed) }
    }

    // Closing ends a sync that is under way, here with a cloud that never answers, and frees the folder.
    ServerSocket(0, 50, InetAddress.getByName("127.0.0.1")).use { silent ->
        val device = Device.open(folder, options.copy(cloud = listOf("http://127.0.0.1:${silent.localPort}")))
        val sync = CompletableFuture.runAsync { refused<CellsyncException.Closed> { device.sync(MINUTE) } }
        silent.accept().use {
            device.close()
            Device.open(folder, options).close()
            sync.get()
        }
        refused<CellsyncException.Closed> { device.status() }
    }
    check(exportCaptures(folder, "$folder.jsonl").captures == 1uL)

    Device.open(folder, options).use { device ->
        var last: SyncProgress? = null
        val watcher = object : SyncWatcher {
            override fun onProgress(progress: SyncProgress) {
                last = progress
            }
        }
        refused<CellsyncException.Invalid> { device.seed("no such bundle") }
        check(device.seed(System.getenv("CELLSYNC_TEST_BUNDLE")).count == 3uL)
        val status = device.sync(MINUTE, watcher = watcher)
        check(status.pending == 0uL && status.count == 3uL && status.complete) { status }
        check(status.lastSyncMs != null && !status.revoked) { status }
        check(device.list(after = device.list(limit = 2u).next).records.size == 1)
        check(last?.count == 3uL) { "the watcher saw $last" }

        val query = floatArrayOf(2f, 0f, 0f)
        val best = device.search(query, k = 1u).hits.single()
        check(best.id == "valve" && abs(best.score - 1) < 0.01) { best }
        val own = device.search(query, scope = Scope.OwnCaptures).hits.single()
        check(device.search(query, filter = """{"kind": "photo"}""").hits.single().id == own.id)
        check(device.record(own.id)?.vector.contentEquals(photo))

        val similar = device.search(like = Like("valve"), k = 1u, groupBy = "kind")
        val more = device.search(like = Like("valve"), groupBy = "kind", after = similar.next)
        check((similar.hits + more.hits).map { it.id } == listOf(own.id, "pump"))
        check("another query" in refused<CellsyncException.Invalid> { device.search(query, after = more.next) })
        check(device.search(text = "Photo").hits.single().id == own.id)
        val counted = device.count(by = "kind")
        check(counted.count == 3uL && counted.groups == listOf(GroupCount("\"photo\"", 1uL))) { counted }

        val picture = "abc".toByteArray()
        val name = device.putFile(picture)
        val unknown = "0".repeat(64)
        device.wantFiles(listOf(name, unknown))
        check(device.status().pendingFiles == 1uL && device.status().wantedFiles == 1uL)
        check(device.sync(MINUTE, files = true).pendingFiles == 0uL)
        check(device.file(name).contentEquals(picture) && device.file(unknown) == null)
        refused<CellsyncException.Invalid> { device.putFile(ByteArray(256 * 1024 + 1)) }
        println("synced to ${status.versions}; the nearest record is ${best.id}")
    }
}
