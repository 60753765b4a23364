# One damaged slot cost a restore a whole region's deletes

**How it showed.** With one bit flipped in a recent slot of the lost store, `--accept-loss` carried over nothing of that region. In the control log it stopped the
restore for good. After a missing slot the later ones were dropped, and damage to a slot that the backup has too counted as a loss. A log that was gone
altogether, or had lost its last slots, passed for whole.

**Cause.** The restore opened the lost logs as a node does, which stops at the first fault.

**Fix.** A log that doesn't open is added up from the slots that can be read, with the backup's own for the part that both share. Without that, a damaged
revocation from before the backup would have been undone. The search for the fork steps round unreadable slots. A log that ends before what was published of it is a fault.
The first jump of the version leaves room for versions that can't be seen.

**Tests.** `restore/damage.rs`.

**Cost.** One more listing and read for each region. If the very last slots of a log are gone and were never published, nothing shows it.
