# Files, named by their hash

## The problem

An inspection app that was built on 0.4.0 could find a photo's record, and couldn't show the photo. A reviewer couldn't see the fault that a capture reported.
A thumbnail in the payload made a record six times as long to download. A file server of the user's own needs its own secrets, queue, retries and wipe.

## The design

A file's name is the BLAKE3 hash of its bytes, and no log knows of it. So a repeated upload is harmless, a copy checks itself, and restores gain no rule. Shares and deletes turned out to need [an order](order-of-files.md).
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

An independent test found four more.

**An upload should give way to everything.** It can't resume, so a version every 3 s kept a photo of 200 KB from ever arriving, and the link was full of its beginnings.
Versions come the other way, and a few captures pass between the pieces of a paced file. So only a backlog of over 32 writes ends an upload now. That number doubles each time until a file is confirmed, which bounds the waste of any steady load.
A pause after giving way would have bounded the waste, but the photo would still never arrive. Holding back the next piece would waste nothing, but proxies and nodes drop a silent body, and in a sync by hand nobody would send the captures meanwhile.

**The guess of the speed need only change at a confirmation.** After a fast link each whole photo went into the socket, gave way, and went on being sent. Now an upload sets the guess back to 160 kbps at most, and only a timely confirmation keeps more.
The first photo after the link has slowed still goes into the socket whole, as nothing shows the change before then.

**The region's mode on arrival says who may read a file.** A lossy restore can undo a change to holding, and the tablet then keeps its capture held, but the photo was shared. So was the late photo of a deleted region.
The tablet already remembers the last capture that may have been held. An outgoing file now has that number in its name, and asks for the inbox if the region held when it was saved, or the number has changed since.
The mode at the save alone would miss a tablet that heard of the change afterwards. "The region has ever held" would keep every later photo from the other tablets.

**Nodes needn't check `--files`.** A node with a mistyped one confirmed photos that no other could find. The store of files now has a random identity, and the store of records a copy, which the first call about files creates if it is absent.
The cloud's own identity in the store of files would not tell two new places apart. A check at the start would let an outage of that store keep a node from taking captures, and would miss a volume that goes later. Each upload costs two more small reads.

## What is left

No upload begins while a capture waits for its round, though the link is idle then. Letting files use that time would delay no capture. It was left out, since "only while nothing waits" is the simpler promise.
