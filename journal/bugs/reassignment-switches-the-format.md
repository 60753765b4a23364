# A reassignment switched the store's format

**How it showed.** After `reassign --first`, `--drop-first` or `enroll --first`, nodes couldn't go back to 0.2.0, and nothing had said so. An independent test of upgrades found it.

**Cause.** Those options need format 4, and their handlers switched to it.

**Fix.** They get 409 until the store has switched, and the message says how to bring that about. No tablet that heeds them has synced before then. The refusal is kept for repeats like any other.

**Test.** `first_and_drop_first_are_refused_until_the_store_has_switched`.

**Cost.** On an upgraded store they wait for one upgraded tablet's request, or for a day.
