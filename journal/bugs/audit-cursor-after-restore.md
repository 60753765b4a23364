# An audit cursor from before a restore skipped entries

**How it showed.** A reader went on from its cursor after a restore, got 200, and never saw the restore or a new admin key.

**Cause.** The cursor was a slot's number and a count, and the restored audit used the same numbers for other entries.

**Fix.** The cursor also has the start of its slot's digest, as the feed's does, and gets 410 in another history. A cursor without one is still
taken, unless it counts more entries than its slot has, or its slot was written in store format 3. The first fix lacked that last rule, so a cursor
from a store in an earlier format still skipped the restore in silence.

**Tests.** `an_audit_cursor_of_the_lost_history_is_refused` and `an_audit_cursor_that_an_earlier_releases_store_gave_is_refused_too`.

**In an earlier format.** A restore with no lost store leaves the format as it is, so reading the code showed that such a cursor was still taken. So was one that met a slot which the backup had taken before `restore` ran.
A restore now logs the last slot of the audit that both histories have, and every later one needs a check. With no lost store, that is the last slot when the restoring process started.
`such_a_cursor_is_refused_even_if_the_restore_keeps_the_earlier_format` failed before. Switching the format instead would have shut out the old nodes.

**Cost.** Earlier releases refuse the longer cursor, so it is given only from store format 3 on, or after a restore. One more slot of the audit for each restore. With no lost store, in an earlier format, a cursor
can still pass over entries that an earlier run of a node logged on the backup, though never over the restore or anything after it.
Such a cursor has the bytes of one that this node gave, and without the lost store nothing says where the backup ended. `so_is_one_whose_place_an_earlier_run_of_a_node_has_taken` is expected to fail.

**Since then** the [mark of a copy](tablets-met-an-unrestored-backup.md) says where its audit ended, so that is left only for a snapshot that is put back in place. `so_it_is_if_an_earlier_run_of_a_node_has_written_to_a_copy_that_backup_made` failed before.
