# Captures that were sent again before a restore took the backup's mode

**How it showed.** An independent tester of the operator's tools changed a region's mode after a backup, and let a tablet sync with that backup before `restore --lost-store` ran. Its 20 shared records were gone from the region, or its 20 held captures were shared.

**Cause.** The backup logged them in its own mode, and the restore took them for logged already by their numbers alone.

**Fix.** The restore compares the modes. Where they differ it logs the adds once more, in an entry that joins no feed and moves no mark: it makes them records, or removes their records and holds them. A later write to the id wins, as ever.

Logging them as an ordinary upload would put them in the feed twice. A tablet can't wait for the restore before it sends them, as a region that holds captures shows it no fork.

**Test.** `captures_that_are_sent_again_before_the_restore_keep_the_mode_that_they_were_confirmed_in`, which goes on to restore three other backups after that store. The tester's script failed before.

**Cost.** One more kind of entry in format 3. Until the restore, such captures are in the wrong mode. A tablet that was told by then that they were shared doesn't search them again until they are promoted, and they leave the feed after its retention even if they are not acknowledged.
