# Upkeep never ended on a capped tablet with several regions

**Found by** an independent test of a tablet at its limits.

**How it showed.** An idle tablet with three regions stayed busy, read 430 MB a second, and freed no garbage.

**Cause.** An index began outlines because the others' codes came before its own. That changed the order of the page cache, so they no longer did, and it dropped them. Outlines came before compaction.

**Fix.** [One budget](../memory-budget.md) decides for all indexes, from sizes alone. Every sixteenth step of upkeep goes to what is stored.

**Tests.** `upkeep_never_ends_on_a_capped_tablet_with_several_regions.py` now rests after 3 s and 577 MB, where it read 13 GB in 30 s. In Rust, `regions_that_share_a_cap_get_outlines_together_and_come_to_rest_under_any_cap` and `garbage_is_freed_though_outlines_are_lost_as_fast_as_they_are_derived`.

**Cost.** If the codes don't all fit, all large regions go by outlines, also one whose own would.
