# A found tablet's old writes were lifted over its replacement's

**What went wrong.** An independent test of tablets' writes let a lost tablet sync after its spare. With right calendars, its old delete erased the spare's capture. The same test, and a check of random histories, found three ways to miss a lift:
a poll that stood in for a survey, a survey with a damaged region, and a restore that had lost nothing.

**The cause.** Any unsent write under the cloud's highest time counted as a sign of a wrong calendar. And the highest time was taken as whole when it rested on only some write regions.

**The fix.** A lift [needs evidence](../write-order.md#the-rules-for-lifting-and-the-limits). A poll stands in only if it rests on every write region, and a damaged log counts as having writes until now.
Only a restore that moves the floor makes writes final. A folder notes which of its opens have made a survey.

**The tests.** `crates/field/tests/field/writes/order.rs`. The simulator now demands the order of time whenever all calendars are right.

**What it costs, and what is left.** A calendar that is wrong by under a minute is not corrected. Nor is a new image's that is behind, but after 2024, and is set right before the first sync:
that looks just like an old folder. Its losers count in `overruled_writes`.
An independent test of the fix showed that case, and one more: an earlier image's calendar was ahead, and real time has passed it by the survey. Release 0.3.0 got both right. Both are open.
