# A slow poll put the next failover of downloads off

**How it showed.** In the promise check, one sync took 9.4 s beside a paused node. Its record was gone, so this was found by reading the code, and isn't shown to be that case's cause.

**Cause.** Every wait on the way has a bound. But a late reply lets the next ones be a quarter later still, up to the deadline of 10 s, and that fades by only 3% a reply. An upload [leaves a node that alone fails its probe](slow-moment-put-off-a-failover.md)
whatever it is allowed. Polls and downloads didn't, and one poll that waits for a lost writer's regions to move is enough to double their allowance.

**Fix.** Once their allowance has grown, they probe their own node too, by the same code.

**Test.** `a_poll_that_was_slow_once_does_not_put_off_the_next_failover` failed before.

**Cost.** A late poll or download may send more probes. Behind a single URL nothing changes, as a probe there says nothing of the tablet's own node.
