# Captures that were sent again before a restore took the backup's mode

**How it showed.** An independent tester of the operator's tools changed a region's mode after a backup, and let a tablet sync with that backup before `restore --lost-store` ran. Its 20 shared records were gone from the region, or its 20 held captures were shared.

**Cause.** The backup logged them in its own mode, and the restore took them for logged already by their numbers alone.

**Fix.** The restore compares the modes. Shared captures that the backup held are logged once more, in an entry that makes them records, joins no feed and moves no mark. A later write to the id wins, as ever.
Held captures that the backup shared stay shared, which is still a bug, and the restore logs a warning. A new copy of the backup restores whole.

**What failed.** My first fix put those back to held too, by removing their records. Another tester showed three harms. Their tablet had been told that they were shared, and no longer found them. They left the feed unacknowledged.
And an older record of the same id, which the wrong share had replaced, was gone. So that half was taken out. Stopping the restore there was tried next, and failed 4 of the simulator's first 900 seeds, which require a restore from a sound store to go through.

Logging them as an ordinary upload would put them in the feed twice. A tablet can't wait for the restore before it sends them, as a region that holds captures shows it no fork.

**Test.** `captures_that_are_sent_again_before_the_restore_keep_the_mode_that_they_were_confirmed_in`, which goes on to restore three other backups after that store. Its twin `so_do_held_ones` is expected to fail.

**Cost.** One more kind of entry in format 3. Until the restore, such captures are in the wrong mode. Those that the backup held put off the log's erasure until the feed is acknowledged past them, as any held capture does.

**Since then** a copy that `backup` made [serves no tablet until its restore](tablets-met-an-unrestored-backup.md), so this is left only for a snapshot that is put back in place. `so_do_held_ones` stages that.
