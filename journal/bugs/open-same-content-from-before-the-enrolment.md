# A record's own content is a conflict if it has no timestamp

**Found by** the author of [the fix for later records](same-content-as-an-admin-record.md).

**How it shows.** The back office wrote a tablet's id before that tablet was enrolled, or a tablet of 0.2.0 shared it and no longer had the original. Adding the same content got `Conflict`.

**Cause.** Such a write has no timestamp, and so no receipt gives the tablet its vector's hash.

**What lost.**

| Option | Why not |
| --- | --- |
| Take such an add for a retry, and save nothing | [That was built](similar-capture.md), and lost the capture for one in 32,768 near vectors. |
| Save such an add, in the record's place | Built in 7df8956e, and undone. The retry of a capture that 0.2.0 had shared then reached the feed twice, as `upgrade_forgets_a_former_first_region.py` showed. A refusal loses nothing. |
| Stamp every id that has a slash | Millions of plain records would get a timestamp and a receipt, and the stored ones would still have none. |
| Stamp a name's records at its enrolment | The catalog is sorted by hash, so each enrolment would read every region's originals. |

**Test,** expected to fail: `a_record_from_before_the_tablets_enrolment_takes_its_own_content`.

**Whether the information is gone.** It is not: the cloud has the record's original. A tablet could list the records under its name that have no hash, and ask for their hashes. That takes a pass over every id at each first download, and a new route, so it was not built.
An add that is made offline before the answer would still be refused. The refusal loses nothing, and the app can delete the id and add it again.

**A smaller design, also not built.** Only a name that has uploaded in format 1 can double a capture by saving it, and such a name gets receipts of that format. A folder that had read all its receipts, and found none of those, could save the add as 7df8956e did.
That is a new stored fact, which a bundle must not set, as it brings no receipts. A folder of 0.4.0 lacks it until it has read them all again. And a capture that was exported and imported before the enrolment would reach a second feed.
