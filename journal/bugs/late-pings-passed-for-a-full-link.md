# Other nodes' pauses made a node refuse tablets

**Found by** an independent test of nodes under stress.

**How it showed.** While two of three nodes lost 0.4 s of each second, the third answered polls with 429, at a tenth of one core.

**Cause.** Any late ping counted as a delay on the node's own link, unless one of the two nodes was late enough to call itself starved.

**Fix.** A ping's answer says how long its node was just paused. That and the asking node's own pauses are taken off.

**Tests.** `pings_that_paused_nodes_answer_late_are_no_sign_of_a_full_link`.

**Cost.** None. A node of 0.3.0 reports no pauses, so its late answers count as before.
