# Unreadable sectors, bytes that go bad after their check, and drives that are never flushed

## An unreadable sector
Searches read mapped files, so a sector that the disk refused raised `SIGBUS`. Warm-up touches every page, so the app died at each launch.

| Option | Covers | Why not |
| --- | --- | --- |
| `pread` everywhere | everything | a system call and a copy for each of hundreds of codes |
| `MADV_POPULATE_READ` in warm-up, `pread` in the scrub | those two | Under a cap most pages are first read by a search. It needs Linux 5.14. |
| a handler that jumps out of the search | searches | Jumping over Rust frames is unsound, and upkeep reads mappings too. |
| a handler that maps zeros over the page | every mapped read | chosen |

Every reader already had to survive any bytes at all, and a test scribbles zeros over the files. So zeros turn the new fault into the old
one. The cost is a signal handler in a library. It acts only on addresses in our own mappings, and passes on the rest.

Two things that I missed at first. A write to part of a bad page fails too, since the kernel must read it, so appends to such a file
failed for ever; they now move to a new file. And the simulator found that the commit which met the bad page still failed once.

The tests raise a real `SIGBUS` by cutting a mapped file. No real failing disk was used.

## Bytes that go bad after their check
The anchors' digest subtracted the hash of whatever the mapping held at removal. Each anchor now remembers what it added.

Looking for siblings found a worse one. A chunk of the key table was checked once and then trusted. A bit that flipped later in an
entry's row would remove a neighbour in the same cell and subtract the right digest, so the cell would match the manifest with the
deleted record still in it. Checking the whole 80 KB chunk at each look-up would read it from the disk each time under a cap. Checksums
inside the chunk would need a new format. So the first check hashes each 128 entries onto the heap, and a look-up checks those around its key.

The simulator found a silent loss in the capture log. An unreadable stretch went unreported if its first write had expired,
since it might be a torn call whose successor had been trimmed. But a sector holds many writes, and the later ones were unsent.
Now every write that the stretch could hold must have expired. At the end of the newest segment nothing limits those, so such a stretch is always reported.

## f2fs with `fsync_mode=nobarrier`
In Linux 6.12, `f2fs_do_sync_file` skips `f2fs_issue_flush` in that mode. But syncing a folder writes a checkpoint, whose last block is sent
with `REQ_PREFLUSH | REQ_FUA`. `f2fs_write_checkpoint` returns early if nothing is dirty, and `fdatasync` overwrites in place, which dirties nothing.

Counted on Linux 6.1 under QEMU, from the flushes in `/sys/block/vda/stat`:

| After each of 50 writes | Flushed | Each took |
| --- | --- | --- |
| `fdatasync` | 0 | 0.9 ms |
| an overwrite, `fdatasync`, and `fsync` of the folder | 1 | 0.7 ms |
| `fdatasync`, `fchmod` to the same mode, and `fsync` of the folder | 50 | 11 to 12 ms |
| `fdatasync`, mounted `fsync_mode=posix` | 50 | 6 to 9 ms |

The third is used, on such mounts only. A checkpoint stalls other writers and costs more than a flush, but an add that has returned must
survive. f2fs's atomic writes also flush, but they copy each block and would need another write path. Mounted `nobarrier`, none of these flushed, so that is reported.
