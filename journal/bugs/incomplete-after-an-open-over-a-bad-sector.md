# An open over a bad sector left answers incomplete

**Found by.** The simulator's seeds 143 and 266.

**How it showed.** A tablet restarted with a bad sector in its index that cost it no record. Searches said `complete: false`, and lists failed, until upkeep ran.

**Cause.** Since [failed pages are counted](zeros-passed-for-data.md), an index counts as damaged until it has read them again. An open didn't do that.

**Fix.** An open during which a page failed ends by reading those files again, as the first step of upkeep would.

**Test.** `an_open_that_meets_a_harmless_bad_sector_answers_whole_at_once` in `crates/sim/tests/seeds.rs` plays both seeds. There is no direct test.

**Cost.** Such an open checks every blob of the files that failed. [Seed 274](open-seeds.md) shows a form that is left.
