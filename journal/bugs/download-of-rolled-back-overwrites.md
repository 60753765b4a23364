# A download of overwrites went on after their rollback

**How it showed.** A tablet was one minute into 40 MB of overwrites when they were rolled back. It fetched the rest, and then the 40 MB that it had had before.

**Cause.** A tablet gave a step up only if the region's count showed that the step's records were gone. Overwrites leave the count as it was.

**Fix.** A poll beside a step names that step's version. The cloud knows its last 16 rollbacks, and calls the step off if one has come since and the next step would be a comparison.
It doesn't work out whether that rollback touches the step: a comparison keeps what the last one fetched, so starting again once for each rollback costs little.

The tablet could have fetched each newer version's table and judged for itself, but in a busy region that is a table every 30 s. Starting again at every newer version would
list the changed cells' members each time, and might never end.

**Test.** `a_comparison_is_given_up_once_its_overwrites_are_rolled_back`, and for needless restarts `rollbacks_of_other_writes_cost_a_comparison_little`.

**Cost.** One header on a poll every 30 s during a download, and a new plan after each rollback. It needs both ends to be upgraded.
