# A record's own content is a conflict if it has no timestamp

**Found by** the author of [the fix for later records](same-content-as-an-admin-record.md).

**How it shows.** The back office writes a tablet's id before that tablet is enrolled, or a tablet of 0.2.0 shared it and no longer has the original. Adding the same content gets `Conflict`. Nothing is lost, and the add succeeds after a delete.

**Cause.** Such a write has no timestamp, and so no receipt gives the tablet its vector's hash.

**Options.**

| Option | Why not |
| --- | --- |
| Compare with the record's code and fingerprint | [That was built](similar-capture.md), and took one in 32,768 near vectors for a retry, which loses a capture. |
| Stamp every id that has a slash | Millions of plain records would get a timestamp and a receipt, and the stored ones would still have none. |
| Stamp a name's records at its enrolment | The catalog is sorted by hash, so each enrolment would read every region's originals. |

**Test,** expected to fail: `a_record_from_before_the_tablets_enrolment_takes_its_own_content`.
