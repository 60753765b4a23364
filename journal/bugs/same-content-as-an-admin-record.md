# An admin record's own content was a conflict

**Found by** an independent test of tablets' writes.

**How it showed.** The back office wrote a tablet's id before that tablet's first write. Adding the same content then got `Conflict`.

**Cause.** Such a write had the time 0, which means no timestamp, and so no receipt gave the tablet its vector's hash.

**Fix.** A write to an enrolled device's id has at least the time 1. A survey reports that time: an independent test showed that a converted folder's first write, which has it too, otherwise lost.

**Tests.** `a_record_from_before_the_tablets_first_write_takes_its_own_content_and_no_other`.

**Cost.** An import's entry now names every enrolled tablet, where it named those that had written. A record from before its tablet's enrolment [was mended otherwise](open-same-content-from-before-the-enrolment.md): stamping every id with a slash would give millions of plain records a timestamp and a receipt.
