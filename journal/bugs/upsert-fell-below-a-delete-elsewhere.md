# An upsert fell below a delete that another region had logged

**Found by** an independent test of the change that lets any delete go ahead of unannounced adds. That change caused it, and no release had it.

**How it showed.** A tablet deleted `k`, and was moved. Its replacement deleted another key in the new region, where the back office then upserted `k`. The first folder synced, and its old delete ended that record.

**Cause.** A record took the time of its tablet's deletes elsewhere only if that was above the tablet's highest time here. That assumed that the record got at least this highest time. But now every delete begins a backlog, whose time is lower.

**Fix.** A record always takes the time of the deletes elsewhere, unless they have been passed here and an announced add is still awaited.

**Why the checker missed it.** Its model of the back office's times was written from the same code, and had the same condition.

**Test.** `writes/logged_delete_ends_a_later_upsert_after_a_move.py`.

**Cost.** For a tablet with deletes in a former region, an upsert beats an older add of its id that was never announced, as in 0.5.0.
