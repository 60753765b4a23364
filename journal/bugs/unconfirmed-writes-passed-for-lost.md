# Captures that no cloud had were treated as lost ones

**How it showed.** An independent test of [the tablet's note of what it may have sent](patch-over-an-unsent-correction.md) found two new bugs. A snapshot's deletion of a region took captures that were made after it. And captures were held in a region that shared.

**Cause.** A refused or unanswered request makes a write count as perhaps sent. That was taken to show that it came before the snapshot's writes, and had met the last mode that the tablet knew.

**Fix.** Only writes up to the last confirmed one come before a snapshot's. No mode was guessed any more, which left [one case for later](unanswered-held-capture.md).

**Tests.** `snapshots_delete_takes_a_later_capture.py`, `snapshots_deletion_takes_later_captures.py` and `unsent_capture_is_held_in_a_region_that_shares.py`, in `tests/faults/office`.

**Cost.** One more number in the tablet's journal.
