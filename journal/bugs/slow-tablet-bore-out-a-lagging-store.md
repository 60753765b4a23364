# A tablet that had missed an outage bore out the store that had missed it too

**Found by** an independent test of the fixes of dates.

**How it showed.** A cloud on a folder and a tablet with no battery for its clock were down for the same hour. The tablet then deleted a capture and was mislaid. That delete ended its replacement's later capture.

**Cause.** [A calendar within a minute of the store's time](slow-tablet-believed-a-fast-node.md) outvoted the node, which was right. But two clocks that one power cut has stopped are not independent.

**Fix.** A calendar bears the store out only if the tablet has not rebooted since a survey found the node and the store in step.

**Test.** `tests/faults/tablet/slow_tablet_and_a_lagging_store_let_a_lost_tablet_win.py`.

**Cost.** The folder keeps one more optional number. After a reboot, a slightly slow tablet [believes one fast node again](calendars-that-leave-no-trace.md), which takes two wrong calendars.
