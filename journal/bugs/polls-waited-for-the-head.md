# Each step of a sync waited for versions that it would not get

**How it showed.** The simulator found it, in about one seed of 2,000: beside writes that never pause, a sync took over its 15 s.

**Cause.** A poll waits up to 2 s for the region's head to be published. A tablet that is several steps behind names a goal, and gets no step past that.
Yet each of its polls waited for a head that kept moving, for about 1.3 s.

**Fix.** A poll that names a goal beyond its version waits only for that goal.

**Test.** `a_poll_on_the_way_to_a_goal_waits_for_no_later_version`, in `crates/cloud/tests/node/sync/steady.rs`.

**Cost.** None was measured. A tablet with a goal that must compare cells may get a version that is a few seconds older.
