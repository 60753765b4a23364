// A tablet's day, against the cloud at CELLSYNC_URL. It exits non-zero if anything is amiss.
//
// The region has the records "valve" at (1, 0, 0) and "pump" at (0, 1, 0).

import Cellsync
import Foundation
import Synchronization

final class Watcher: SyncWatcher {
    let last = Mutex<SyncProgress?>(nil)

    func onProgress(progress: SyncProgress) {
        last.withLock { $0 = progress }
    }
}

func refusal<T>(_ call: () throws -> T) -> CellsyncError {
    do { _ = try call() } catch { return error as! CellsyncError }
    fatalError("the call was not refused")
}

let folder = CommandLine.arguments[1]
let environment = ProcessInfo.processInfo.environment
let options = Options(
    cloud: [environment["CELLSYNC_URL"]!], token: environment["CELLSYNC_TOKEN"], autoSync: false)
let photo: [Float] = [0.1, 0.2, 0.9]

let offline = try Device.open(folder: folder, options: options)
let ids = try offline.add(captures: [Capture(vector: photo, key: "leak", payload: #"{"kind":"photo"}"#)])
let seen = try offline.search(query: photo).hits.map(\.id)
precondition(seen == ids, "an add is searchable at once")
let pending = try offline.list(pending: true).records.map(\.id)
precondition(pending == ids)

let cancelled = Cancellation()
cancelled.cancel()
guard case .InUse = refusal({ try Device.open(folder: folder, options: options) }),
    case .Forbidden = refusal({ try offline.delete(ids: ["valve"]) }),
    case .Invalid(let message) = refusal({ try offline.search(query: [1, 2]) }),
    message.contains("2 values"),
    case .Stopped = refusal({ try offline.sync(timeout: 60, cancellation: cancelled) })
else { fatalError("a refusal is of the wrong kind") }
offline.shutDown()
let exported = try exportCaptures(folder: folder, file: folder + ".jsonl")
precondition(exported.captures == 1)

let device = try Device.open(folder: folder, options: options)
guard case .Invalid = refusal({ try device.seed(bundle: "no such bundle") })
else { fatalError("a missing bundle is refused as invalid") }
let seeded = try device.seed(bundle: environment["CELLSYNC_TEST_BUNDLE"]!)
precondition(seeded.count == 3, "\(seeded)")
let watcher = Watcher()
let status = try device.sync(timeout: 60, watcher: watcher)
precondition(status.pending == 0 && status.count == 3 && status.complete, "\(status)")
precondition(status.lastSyncMs != nil && !status.revoked)
let rest = try device.list(after: device.list(limit: 2).next).records
precondition(rest.count == 1)
precondition(watcher.last.withLock { $0?.count } == 3)

let query: [Float] = [2, 0, 0]
let best = try device.search(query: query, k: 1).hits[0]
precondition(best.id == "valve" && abs(best.score - 1) < 0.01, "\(best)")
let own = try device.search(query: query, scope: .ownCaptures).hits.map(\.id)
let photos = try device.search(query: query, filter: #"{"kind": "photo"}"#).hits.map(\.id)
let original = try device.record(id: ids[0])?.vector
precondition(own == ids && photos == ids && original == photo)

let similar = try device.search(k: 1, like: Like(id: "valve"), groupBy: "kind")
let more = try device.search(like: Like(id: "valve"), groupBy: "kind", after: similar.next)
precondition((similar.hits + more.hits).map(\.id) == ids + ["pump"])
guard case .Invalid = refusal({ try device.search(query: query, after: more.next) })
else { fatalError("a cursor from another query is refused as invalid") }
let byWord = try device.search(text: "Photo").hits.map(\.id)
precondition(byWord == ids)
let counted = try device.count(by: "kind")
precondition(counted.count == 3 && counted.groups == [GroupCount(value: #""photo""#, count: 1)])

let picture = Data("abc".utf8)
let pictureName = try device.putFile(contents: picture)
let unknownName = String(repeating: "0", count: 64)
try device.wantFiles(names: [pictureName, unknownName])
let waiting = try device.status()
precondition(waiting.pendingFiles == 1 && waiting.wantedFiles == 1)
let drained = try device.sync(timeout: 60, files: true)
let shown = try device.file(name: pictureName)
let absent = try device.file(name: unknownName)
precondition(drained.pendingFiles == 0 && shown == picture && absent == nil)
guard case .Invalid = refusal({ try device.putFile(contents: Data(count: 256 * 1024 + 1)) })
else { fatalError("a file that is too large is refused as invalid") }
print("synced to \(status.versions); the nearest record is \(best.id)")
