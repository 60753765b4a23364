# A store that began under a fast calendar let a lost tablet win

**Found by** an independent test of [the dates](../dating-opens.md).

**How it showed.** The first node was a day fast, and was later set right. A lost tablet's old delete then ended its replacement's capture.

**Cause.** The store's time starts from that calendar, so the two outvoted a right tablet, whose times went a day ahead. Once the node was right, each folder could only count on from the highest time that it knew.

**Fix.** While a name's highest time lies between the true time and a store's time that is ahead, its folders all go by the store's. Always following such a store would keep every tablet's times above a later restore's floor.

**Test.** `tests/faults/tablet/first_nodes_fast_calendar_lets_a_lost_tablet_win.py`.

**Cost.** Such a name's times stay ahead until it has written nothing for as long as the store leads.
