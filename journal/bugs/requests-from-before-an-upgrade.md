# A request that an old node had taken ran again after the upgrade

**How it showed.** Four nodes were upgraded in turn under load, once from 0.1.0 and once from commit c35b7ec. At the end each of about 3,500 changes was sent again with its key. Between 13% and 21% ran a second time.

**Cause.** An old node stores no claim, so its requests were known only until 1,024 others had pushed them out of the region's state.

**Fix.** Before a node logs an admin write, it looks at the slot of the newest request that the state remembers. If an earlier release wrote that, it makes claims for those of the last seven days.
In the same two upgrades, all 6,435 repeats then got their first answers.

Reading a week of the log would also find what the old release had already forgotten. In a region that takes captures that is a million slots.

**Test.** `a_request_that_an_earlier_release_took_is_still_known_long_after_the_upgrade`, which fails without the fix. The bug itself was seen with the released binaries.

**Cost.** The first admin write to a region after an upgrade waits for up to 1,024 reads and as many small writes, 32 at a time. After that, a node reads one more slot for its first admin write to each region,
or for each such write until the store has format 3. That slot is usually in its memory. What an old release had forgotten, and its calls that write no records, can't be mended.
