# A restore dropped confirmed captures that only the lost store had

**How it showed.** A tablet uploaded 50 captures after the backup, and was wiped. `restore --lost-store` succeeded, and the feed had 0 of 50.
Captures that tablets did send again met the region's last mode, so held ones could be shared.

**Cause.** The restore replayed only the uploads of tablets that had a delete, and left the rest to the tablets. The simulator excused a wipe.

**Fix.** Every upload is [carried over](carrying-a-lost-history.md) under its own stream and numbers, in the mode that it met. The simulator now
requires the whole lost feed straight after the command, and excuses a wipe only if the operator did without the lost store.

**Tests.** `the_captures_of_a_wiped_tablet_are_carried_over_each_in_its_own_mode` and
`captures_that_a_tablet_could_not_send_again_are_carried_over_behind_its_later_ones`.

**Cost.** A restore copies all that tablets uploaded since the backup.
