# Files, named by their hash

## The problem

An inspection app that was built on 0.4.0 could find a photo's record, and couldn't show the photo. A reviewer couldn't see the fault that a capture reported.
A thumbnail in the payload made a record six times as long to download. A file server of the user's own needs its own secrets, queue, retries and wipe.

## The design

A file's name is the BLAKE3 hash of its bytes, and no log knows of it. So a repeated or late upload is harmless, a copy checks itself, and restores gain no rule.
[The manual](../docs/files.md) has the behaviour and the figures. These are the choices within that design.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The queues | Two folders' listings. A wanted name is an empty file, which grows into the download. | Entries in the journal, or a list of names with a format and a compaction of its own. |
| What a read returns | Bytes. | A path, as first proposed. Nothing could then check the hash. |
| The way to the cloud | A second `Link`, on the same connections. | The sync's own. A 503 of the store of files would have rested the captures' URL, dropped their connections and ended the held polls, and a long upload would have taught failover to wait. |
| How files learn that they must give way | They look every 50 ms while under way. The sync has one hook, which notes a download that fails on the device. | A signal from each place where a write or a version begins to wait. |
| Downloads | Pieces of 256 KiB, each after the file's length and a hash of the request's nonce. | One `Range` request. A node would hold 32 MiB for 22 minutes, and the `Link` shows its caller no headers. |
| A file that the cloud lacks | A successful reply that says so. | 404, which a node of 0.4.0 and any proxy also give. |
| A node that won't take files | An empty question before the first upload, and after each failure. | Trying the upload. A node reads a refused body for 5 s and then closes, so on a slow link the refusal looks like a cut, and cuts are retried each second. |
| Which node takes an upload | Any. It reads the region's mode from the log, and names the writer for the next. | Relaying to the writer. A slow store of files could then have made nodes give that writer up. |
| Writing an object | Overwriting. That mends a damaged copy, and renews its age. | Create-if-absent. |
| Syncing by hand | A flag on `sync`, which is off by default. | Files in every sync. A caller that waits for a version would wait for hours. |
| Evicting | By the uses since the open, in batches of a tenth. The folder is counted only when a file is added, or the disk is short. | An index on the disk, which a depot's copy wouldn't have. Counting at each open would read 200,000 inodes. |

## Wrong guesses

**Dropping an upload doesn't stop it.** The first version gave a whole file to the transport, and dropped the request when a capture came. On the test link, which like a socket goes on sending what it was given,
300 captures then took 1.65 s where they take 1.23 s alone, and the file arrived with nobody to hear its confirmation. The HTTP client offers neither `TCP_NOTSENT_LOWAT` nor a reset.
So a file is now handed over in pieces of 100 ms, at a speed that the link has proved: the greater of the last file's bytes over its whole time, and of its last second's bytes over the wait for the confirmation.
Neither can exceed the link's speed. With that alone, the same test's captures, delete and version each come within 0.3 s of their times without files.
The cost is that the first file after an open goes at 160 kbps on any link.

**A confirmed file was renamed into the cache.** The simulator failed three of its first six seeds with a damaged file in `out`. A bit had flipped in the cache, and a power loss had then undone the rename.
Syncing both folders left one failure in eleven seeds, since that sync can itself fail or be killed. Now the cache gets a copy, and the removal from `out` is synced. That costs one more write of each file.

**A region exists once its tablet is enrolled.** It doesn't, until its first record. A file that came first went to the inbox even where regions share, and the office couldn't put one. Both now follow what the region will be.

## What is left

Files wait while a capture waits for its round, though the link is idle then. With a capture every 6 s in a region that holds them, a large file is often begun and given up: see the manual's figures.
Letting files use that time would delay no capture. It was left out, since "only while nothing waits" is the simpler promise.

Nothing checks that all nodes were given the same `--files`. A mark of the cloud's identity in that store would catch an empty mount point, but not a second place that is new too.
