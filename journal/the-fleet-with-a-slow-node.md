# Where the fleet's time goes, with a slow node and lost ones

## The question

One machine [can't run the main job](where-the-fleets-time-goes.md#earlier-on-one-machine), and three nodes on one can't show how weights behave among thirteen, beside a region with a tenth of the fleet.
So the question for several machines is: with weights, appointments and resumed polls, do 40,000 clients get 90% of their links, a confirmation's p99 of 3 s, no stall over 10 s, a tail of 120 s and at most 2,000 `GET`s a second, when three nodes are silently lost and one falls to a quarter of its speed?

The machines are those of the last run, since six nodes filled their tunnels, nodes of 4 cores were full, and so were drivers of 2.

## The answer

**The fleet drains in 1,145 s, which is 1.31 times the limit, and the checker passes. It meets the target for the tail, and misses the other four. The longest stall is worse than before.**

This is a single run of d60e5ac8, built without link-time optimization, with [the documented commands](../docs/fleet.md#the-main-job-at-full-size). It had 16 nodes of 5 cores, two stores and twenty drivers, all AMD EPYC VMs whose packets pass through a tunnel, and took 76 core-hours. Speeds vary between such VMs and between runs.
From 23 s on, one node shared its five cores with 15 busy loops. Three were cut off at 64 s. **By chance there was a second slow node:** the host of the busiest region's writer withheld 52% of its time over the first 340 s. So the run was harder than [the last](where-the-fleets-time-goes.md), and the two don't show what a change gained.

| 40,000 clients with 15,000 captures each | This run | 0.5.0 | Must |
| --- | --- | --- | --- |
| **The limit.** A link must carry 20.74 MB, at 200 kbps less its cuts. | **871 s** | 871 s | |
| **It took** | **1,145 s** | 1,195 s | |
| The checker, on every log and one region's feed | **passed** | passed | passes: met |
| Confirmed from 10 to 925 s, of the links | 88.1%, or 839 MB/s | 89.4% | 90%: **missed** |
| The same before 330 s, and after | 83.1%, 90.8% | | |
| A confirmation's p99 | 4.6 s | 3.7 s | 3 s: **missed** |
| A client's longest stall after the loss | 49.2 s | 29.6 s | 10 s: **missed** |
| The same from 330 s on | 10.4 s | | |
| The tail, from 90% drained to the last | 107 s | 159 s | 120 s: **met** |
| The store's `GET`s a second | 2,638 | 2,952 | 2,000: **missed** |
| A region's longest stall | 11.2 s | 11.0 s | |
| 99% caught up, in link-up time | 144 s | 130 s | |
| Polls refused; clients starved | none of 2,613,992; none | none; none | |
| The nodes' seconds a GB | 28.3 | 23.4 | |
| A client's memory and sockets | 568 kB, 1.99 | 449 kB, 2.02 | |

| Seconds until | 50% | 90% | The last | The tail |
| --- | ---: | ---: | ---: | ---: |
| The first answer | 3.7 | 6.6 | 31.3 | 25 |
| The first confirmation | 6.6 | 12.7 | 33.7 | 21 |
| Caught up | 124.6 | 142.9 | 201.5 | 59 |
| Drained | 991.6 | 1,037.6 | 1,144.7 | 107 |

| Seconds for one request | p50 | p99 |
| --- | ---: | ---: |
| A handshake | 0.54 | 1.3 |
| A poll | 1.16 | 4.6 |
| A confirmation | 0.74 | 4.6 |

**Up to the 90%, the clients mostly sent.**

| A client | Cut | Handshake | Sending | Confirmation | Survey | Seat | Backoff | Cuts | Had used a lost node | In the busiest region |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| All, up to the 90% | 5% | 2% | 87% | 4% | 2% | 0% | 0% | | | |
| The first 90%, mean | 45 s | 19 s | 857 s | 40 s | 18 s | 1 s | 4 s | 15.2 | 33% | 8% |
| The last 10% | 71 s | 27 s | 863 s | 60 s | 25 s | 1 s | 6 s | 20.6 | 54% | 26% |
| The last 1% | 88 s | 33 s | 865 s | 67 s | 28 s | 1 s | 7 s | 23.6 | 63% | 34% |

| From 200 to 850 s, mean and highest | Busy | Withheld by the host |
| --- | ---: | ---: |
| 12 nodes' machines, without the one that was slowed | 66%, 72% | 6%, 15% |
| 20 drivers' | 56%, 71% | 4%, 12% |
| 2 stores' | 10% | 3% |

Up to the 90% the nodes computed on 23.2 cores, the stand-ins and gateways on 3.0, and the drivers on 15.6. Nothing used a disk but the real tablets. A call of the store took 48 ms. The drivers' timers were 75 ms late at p99, which is past the 40 ms at which they limit a load.

**The last were last because their links had more cuts.** The last 10% spent 26 s more in cuts than the rest, and 20 s more waiting for confirmations. In the last run that wait had been 59 s more.

## What the weights did

The moves are worked out from the weights in the nodes' logs.

- **The slowed node gave up its 13 regions within 12 s.** It took up to ten back, gave most of them up again, and kept 3 to 6 from 223 s on.
- **Every survivor left the lost nodes within about 3 s,** the slow ones too. In the last run the slowest had needed 7 to 10 s.
- **For five minutes, regions went to and fro.** Healthy nodes took the slow ones' work, became late in turn, and gave up regions too. Nine of the 13 did so at some time. The busiest region moved at 168, 198, 231 and 406 s.

| Seconds | To 100 | To 200 | To 300 | To 400 | Each 100 after that, to 1,000 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Cuts of a weight | 34 | 34 | 29 | 3 | 1 to 11 |
| Regions that moved for a weight | 144 | 288 | 236 | 65 | 12 to 76 |

It calmed down at about the time when the second slow node got its processors back, so this run doesn't show that it would have by itself. Of 12,507 refusals at the peak, 12,192 came before 330 s.

## What stands in the way

I stop working on the fleet's speed here. Nothing below is fixed, and causes that say "probably" were not tested.

| Missed | What stands in the way | What shows it |
| --- | --- | --- |
| A stall of 10 s, just after the loss | **Handshakes that get no answer,** probably with one lost node after another. By the code, a tablet that has heard "busy" in the last 90 s, or has used up its five probes, gives each 10 s. It needs to probe beside a handshake that hangs, which costs a live node nothing. | Of the 100 longest stalls, 56 ended before 130 s, and the 16 longest all began at the loss. They spent a mean of 19 s in handshakes, and 1 s waiting for a seat. The longest spent 37 s so. |
| A stall of 10 s, later | **Confirmations, while regions went to and fro.** Moves are dear for a node that is nearly full. Probably a late heir loses its races with the prompt node that it takes over from, since only writes at a node with a lowered weight follow their region. | The other 44 ended by 330 s, lasted up to 32 s, and spent a mean of 19 s waiting for a confirmation. Nodes lost 2,035 races, and one commit all of its 32. |
| 90% of the links; a p99 of 3 s | **The cloud had too little room for two slow nodes and three lost ones,** and [weights oscillate then](bugs/open-regions-go-to-and-fro-among-full-nodes.md). | From 330 s on it had 90.8%, with one slow node and three lost. Its machines were 66% busy, against 54% in the last run. |
| 2,000 `GET`s | Not traced in this run. The last run found that they follow the nodes and regions, and not the clients. | There were 11% fewer, with a fifth fewer polls. |

**My wrong guess** was that appointments made the long stalls at full size, as [on one machine](a-late-node-gives-up-regions.md#what-makes-up-a-stall-of-30-s). They are now under a second of the 100 longest.
A GB also cost the nodes a fifth more than in the last run. In one profile of 8 s, placing regions and the thread for checks took 3% together. The rest is not explained: the machines differ, and so does much of the code.
