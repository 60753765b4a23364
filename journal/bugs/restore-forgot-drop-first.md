# A restore turned `--drop-first` into a plain move

**Found by** an independent test of the operator's tools.

**How it showed.** A snapshot took one control write before its restore. A tablet that the lost store had moved with `--drop-first` then read its old region again.

**Cause.** A merge of two control logs took each device's regions, but not the state of its move.

**Fix.** It also takes an order to drop first, and the end of a move.

**Tests.** `a_lost_order_to_drop_first_holds_in_a_snapshot_that_has_served`.

**Cost.** None.
