# A folder store confirmed a write whose sync had failed

**How it showed.** With every `fsync` of a region's folder of slots failing, an upsert got 200 and a tablet's captures were confirmed.

**Cause.** The slot was linked into place before the folder's sync failed. The node read it back, found its own nonce, and took it as won. A reader syncs an object that still has its draft as a second link, but
`LocalFileSystem` had removed the draft on the error. A folder whose own name had failed to sync was likewise taken as durable at the next try, because it existed.

**Fix.** The folder store does its own writing (`serve/folder/disk.rs`). A draft is removed only after the sync has succeeded, so every reader in any process must make that sync before it sees the object. Each process syncs
every folder above an object once, whoever made it. Failing the append alone would not have done: other nodes would have built on the slot.

**Test.** `no_process_reads_an_object_until_every_folder_above_it_is_synced`. It needs a way to fail a sync that the old code lacked. There the bug was shown by failing the system call with `strace`.

**Cost.** One more sync for each folder, the first time that a process writes to it.
