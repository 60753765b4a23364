# A tablet took a backup's assignment before the restore

**How it showed.** An independent tester of the operator's tools moved a tablet after a backup, and let it sync with that backup before `restore --lost-store`. It went back to its old region. What it added until its next sync was shared there, and not held in its own.

**Cause.** A poll of a region that the device doesn't have is answered with its assignment, and the device obeys. Nobody looked at the version that it holds.

**Fix.** If that version is above the region's head, the store has gone back, and the poll gets 409. The tablet keeps its regions, and captures wait for their own. Every restore raises the head, and then the assignment counts. It is in the cloud, so it covers tablets of earlier releases.
A Forked reply would not do: it has to list the tablet's regions, which the backup doesn't know.

**Test.** `a_tablet_that_is_ahead_of_a_backup_keeps_its_region_until_the_restore`. The tester's script failed before.

**Cost.** One look at the region's head in the poll that tells a tablet of its move. A forked tablet, as after a drill, can't be moved away until `restore` has run. The status doesn't call such a tablet forked, as its poll is refused.

**It stays open where the poll shows nothing:** the region has not changed since the backup, or the backup lacks it, or the tablet hears the assignment from another region that both give it. The poll and the store then have the bytes of an ordinary move.
A number on each assignment would tell them apart, if tablets saved it and a restore raised it. That changes the tablet's identity file and the sync messages, and was not built. Nor was a tablet that waits until the versions jump: two restores within 16 s would leave it waiting for good.
`a_capture_goes_to_its_own_region_though_the_tablet_has_met_a_backup_before_its_restore` is expected to fail.

**Since then** a copy that `backup` made [serves no tablet until its restore](tablets-met-an-unrestored-backup.md), so this is left only for a snapshot that is put back in place.
