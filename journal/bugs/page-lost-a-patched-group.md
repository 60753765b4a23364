# Pages lost a whole group after a patch

**How it showed.** An independent test of queries: a shown hit was patched into another group, and none of that group's records was on any page.

**Cause.** The shown record settled its new group without being its hit. The simulator's model excused just that.

**Fix.** A record of an earlier page settles only groups that have had a hit. The model's excuse is gone.

**Test.** `a_group_gets_its_hit_though_an_earlier_hit_has_been_patched_into_it`.

**Cost.** None.
