# A record's own content was a conflict if it had no timestamp

**Found by** the author of [the fix for later records](same-content-as-an-admin-record.md).

**How it showed.** The back office wrote a tablet's id before that tablet was enrolled, or a tablet of 0.2.0 shared it and no longer had the original. Adding the same content got `Conflict`.

**Cause.** Such a write has no timestamp, and so no receipt gives the tablet its vector's hash.

**Fix.** If the payload is the same, and the record's code and fingerprint fit the vector, the add is saved and takes the record's place, as it would before the first sync. So the tablet needn't know whether it is a retry.

**What lost.**

| Option | Why not |
| --- | --- |
| Take such an add for a retry, and save nothing | [That was built](similar-capture.md), and lost the capture for one in 32,768 near vectors. |
| Stamp every id that has a slash | Millions of plain records would get a timestamp and a receipt, and the stored ones would still have none. |
| Stamp a name's records at its enrolment | The catalog is sorted by hash, so each enrolment would read every region's originals. |

**Test.** `a_record_from_before_the_tablets_enrolment_takes_its_own_content`.

**Cost.** The capture joins the feed, for a second time under its id if 0.2.0 had sent it. A near vector with the same key, payload and fingerprint overwrites the record, where it was a conflict.
