# Where the fleet's time goes

The main job is 40,000 clients with 15,000 captures each, in 300 regions on six nodes, of which one is lost at the peak.

## On one machine

These are single runs of 491165a4 on an idle AMD EPYC with 32 cores, built with link-time optimization. The checker passed in both.
The command is `cellsync fleet load --bucket --clients 40000 --regions 300 --nodes 6 --vectors 4200 --changes-per-write 300`, with the flags below.

| | With catching up | Only uploads |
| --- | --- | --- |
| Flags | `--lose-node-at-s 60 --stop-at-s 170` | `--changes 0 --lose-node-at-s 40 --stop-at-s 70` |
| Confirmed, of the limit that the links set | 23.8%, or 227 MB/s | 52.1%, or 496 MB/s |
| Time for all 830 GB at that rate (extrapolated), beside the links' 869 s | 3,700 s | 1,700 s |
| First answer: 50%, 90%, last | 4.7, 7.8, 31.8 s | |
| Caught up | 140.7 s, 160.4 s, and 38,600 by the end | |
| First confirmation | 65.9 s, 148.1 s, and not all by the end | |
| A handshake: p50, p99 | 0.64, 2.3 s | |
| A poll | 2.14, 8.1 s | |
| A confirmation | 2.38, 46.3 s | 2.01, 18.1 s |
| The clients' time | waiting for a seat 41%, sending 29%, confirmation 10%, survey 8%, handshake 7%, cut 5%, backoff 1% | |
| Cores computing: nodes, store, driver | 15.0, 0.6, 11.6 | 17.6, 0.9, 10.5 |
| Seconds a GB: nodes, driver | 65, 51 | 36, 21 |
| A node's memory for a client | 378 kB | 436 kB |

In the first run, a client had 2.30 sockets, the driver's timers were 32 ms late, and the store took 2,353 `GET`s and 482 `LIST`s a second. None of 300,005 polls was refused.
**The last were last because they waited for others.** The last 10% waited 114 s for a seat, against 64 s for the rest, and 7,586 clients waited over 120 s. Half of the last 10% had used the lost node, against 35% of the rest.

## What one machine can't show

Nodes and driver together fill the 32 cores at half the rate. So two questions need several machines:

1. **Do six nodes of 8 cores carry the fleet,** to the last capture and with the checker's verdict, once the driver has cores of its own?
2. **What does a silently cut node cost** at that load? Its peers and clients then get no packet at all, not even their kernel's.

The smallest cluster that answers them has the six nodes, four stand-ins for the store (for their memory), and drivers for 47 cores' work at the first run's cost. [Its design](the-fleet-across-machines.md) was rehearsed on one machine.
