# Open: an earlier open's unsent corrections lose to admin writes after a lossy restore

**How it shows.** A tablet corrects a capture offline, and its app is opened again. After `--accept-loss`, the back office upserts or deletes that id. The correction loses, as in 0.3.0. It is in the feed, and its id is [listed as a conflict](../listing-conflicts.md).

**Cause.** Such an admin write takes the time of the restore, to beat what is sent again. Only the present open's unsent writes are lifted over it.

**What was tried.** [Lifting an earlier open's too](dates-that-reversed-writes.md) brought a deleted record back, and let a lost tablet's delete end its replacement's capture.
The tablet [now notes](patch-over-an-unsent-correction.md) which writes its folder never sent. That mends the case of a patch, where 0.3.0 kept the correction too.

**Why no rule is exact for a disk that is put back whole.** Take a folder whose app was closed with an unsent correction.

1. Nothing else happened. The back office deleted the old record, so the correction should win.
2. The disk was backed up, the app sent the correction, the back office deleted it, and the disk was put back. The operator repeats that delete, which must win.

Disk, clocks and restored store are the same in both. The second is `tests/faults/tablet/resent_correction_undoes_a_repeated_delete.py`.
Getting it wrong would break a promise, as that delete's writer knew of the correction. In the first, neither writer knew of the other, and the later write wins.
Files' inodes and change times would tell a copied folder from its original, but not a disk that was put back whole. That was not built.

**Test.** `an_earlier_opens_unsent_corrections_beat_the_back_offices_writes_after_a_lossy_restore` is expected to fail.

**An independent reader** found that this stands for a disk that is put back whole, and that a boot's id, the inode and its time of change would tell a restart from a copy of the files.

**That would not be exact either.** Let the folder be copied, and the copy be opened elsewhere and send the correction. The original's files, inodes and boot are then as after a plain restart, and the repeated delete must win.
Only the lost store and the copy knew of that, so the information is gone for a restart too. The present open's writes are lifted all the same, which assumes that no copy of a running app's folder is in use. Nobody has tried to refute this yet.
The outcome keeps the promise of order: neither writer knew of the other, the later write wins, and the conflict is listed.

**The report.** A check for conflicts names the writes from before the restore that no lost history had confirmed. The cloud lists each that an admin write has beaten. `an_earlier_opens_unsent_corrections_are_listed_if_they_lose_after_a_lossy_restore` holds that.
