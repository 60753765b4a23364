# A slow store made a balancer drop every node

**Found by** an independent test of clients and proxies.

**How it showed.** Behind the manual's HAProxy, a bucket at 600 ms a call had both nodes marked down. Nothing was confirmed or revoked.

**Cause.** `/healthz` waited for a read of the store, and the balancer gives it 500 ms. A read of over 2 s also counted as a lost store, however steadily such reads were answered.

**Fix.** The check runs in the background, and an answer waits 100 ms for it before it goes by the last. Only one who asks 2 s or more after the last question waits for the check. A check waits twice as long as the last read took, if that is over 2 s.

**Tests.** `a_balancer_hears_at_once_that_a_node_on_a_slow_store_is_healthy_and_soon_that_it_is_cut_off`.

**Cost.** The balancer leaves a node whose store has gone silent about 1.5 s later than before. A store that jumps to over 2 s a read still fails one check.
