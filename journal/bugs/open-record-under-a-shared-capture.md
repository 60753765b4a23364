# Open: the record under a wrongly shared capture is lost after 8 days

**How it shows.** A snapshot shares a capture that the lost store had held, and so replaces a record with its id. If the restore comes after that record's version has been collected, the record stays gone. The restore lists the id.

**Cause.** The publisher takes the record from the snapshot's own earlier version.

**What was weighed,** on paper only. The lost store may still have the record, but the log could take it only as an upsert. A later rollback would undo that and the next graft would drop it.
It would also end the held capture on a tablet of 0.2.0. A record that lies under a capture needs a new kind of entry, and so a new store format.

**Test.** `the_record_under_a_wrongly_shared_capture_is_back_though_its_version_is_collected` is expected to fail.
