# A found tablet's old writes were lifted over its replacement's

**What went wrong.** An independent test of tablets' writes let a lost tablet sync after its spare. With right calendars, its old delete erased the spare's capture. The same test, and a check of random histories, found three ways to miss a lift:
a poll that stood in for a survey, a survey with a damaged region, and a restore that had lost nothing.

**The cause.** Any unsent write under the cloud's highest time counted as a sign of a wrong calendar. And the highest time was taken as whole when it rested on only some write regions.

**The fix.** A lift [needs evidence](../write-order.md#the-rules-for-lifting-and-the-limits). A poll stands in only if it rests on every write region, and a damaged log counts as having writes until now.
Only a restore that moves the floor makes writes final. A folder notes which of its opens have made a survey.

**The tests.** `crates/field/tests/field/writes/order.rs`. The simulator now demands the order of time whenever all calendars are right.

**What it costs, and what is left.** The first version also spared a new image's writes, which an independent test showed to lose whenever the wrong calendar had left no sign.
So a folder's first survey always lifts, and a lost tablet that never synced still beats its replacement. For a folder that has synced, a calendar that is wrong by under
a minute is not corrected, nor is another folder's that was ahead once real time has passed it. Such losers count in `overruled_writes`.
