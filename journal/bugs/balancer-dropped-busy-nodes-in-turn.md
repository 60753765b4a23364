# The manual's balancer dropped busy nodes in turn

**Found by** an independent test of the cloud under load, on release 0.5.0.

**How it showed.** Behind the manual's HAProxy, at three to four times the manual's size, nodes were marked down about 20 times in 45 s, and throughput fell by 92%.

**Cause.** The check was a TLS handshake without HTTP/2, so it waited in the queue of tablets' handshakes, and missed its 500 ms. Each drop sent thousands of tablets into the next node's queue.
Offering HTTP/2 skips that queue, but left two drops: on a late node every step of a connection waits for all the other tasks, from the `accept` on.

**Fix.** A thread of its own takes every connection, and looks at its first bytes (`serve/sockets/front.rs`). It answers a plain `GET /healthz` that is the last request on its connection, on the usual port, and passes all else on unread.
The verdict still comes from the node's usual tasks. The thread waits 150 ms for it, and then gives the last, for 5 s at most. So a node whose tasks are stuck is still dropped. The manual's check is now plain HTTP.

A second port would have needed an option, and left the default wrong. A longer timeout would have slowed every real failover. A tablet's probe is left to the usual tasks, since it asks whether that node would be quick.

**Tests.** `tests/faults/cloud/manuals_balancer_drops_busy_nodes_in_turn.py`, and those of `front.rs`. The script saw no drop in two runs on a starved machine, where 0.5.0 with `check-alpn h2` was dropped nine times.
Those nodes logged only 9,000 and 40,000 captures, against 95,000 for that run of 0.5.0, all before appointments covered every request. So the throughput behind a balancer has yet to be measured on an idle machine.

**Cost.** The thread took 1.8% of a node's samples in a shift change, with the `accept`s that it has taken over. The check no longer tries the certificate, and anyone who can reach the port can read the verdict without TLS, as they could with it.
Nodes of 0.5.0 don't answer such a check on a port with TLS.
