# One write had two times

**How it showed.** The simulator and an independent test of its seeds synced a backup from before a lift. It lost a held capture, or the original hid a record that the cloud kept. An independent test of disk faults lost a correction that the journal had missed, as only its delete was lifted.

**Cause.** A lift changed the times of the writes that one table had, and told nobody.

**Fix.** [A date](../dating-opens.md) moves a whole open, and the cloud records it for every copy. An add that turns up late is kept between the other writes of its key, so a correction no longer saves the journal.

**Tests.** `a_backup_from_before_a_lift_keeps_a_held_capture_that_followed_a_delete_of_its_key`, `tests/faults/seeds/lifted_delete_hides_a_record_that_the_cloud_keeps.py` and `tests/faults/index/lifted_delete_ends_a_correction_that_the_journal_missed.py`.

**Cost.** None beyond that of the dates.
