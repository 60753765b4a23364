# Where the fleet's time goes

The main job is 40,000 clients with 15,000 captures each, in 300 regions on six nodes, of which one is lost at the peak.
**It drains to the last capture in 1,195 s, which is 1.37 times the limit, and the checker passes. It misses its other targets.** That was release 0.5.0. [A later run](the-fleet-with-a-slow-node.md) also had a slow node.

## The whole job

One machine of 32 cores can't run it, since nodes and driver fill that at half the rate. So the question for several machines was: does the whole fleet drain within the documented 1,500 s, with the checker's verdict, when nodes are silently lost at the peak, and with which figures?

This is a single run of 5b795f28, built without link-time optimization, with [the documented commands](../docs/fleet.md#the-main-job-at-full-size). The machines were AMD EPYC VMs on shared hosts, whose packets pass through a tunnel with one thread.
Six nodes [fill those tunnels](#six-machines-of-8-cores-stopped), so **the cloud had 16 nodes of 5 cores.** Three of them, with a fifth of the clients, were cut off at 59 s and stayed so. Two machines had the stand-ins, and twenty of 3 cores drove the clients.
I first tried 25 drivers of 2 cores, and stopped after three minutes: their hosts withheld a quarter of their time, and the rest was full.

| 40,000 clients with 15,000 captures each | This run | [The first](#sixteen-machines-of-4-cores-the-whole-job) | Must |
| --- | --- | --- | --- |
| **The limit.** A link must carry 20.74 MB, at 200 kbps less its cuts. That counts no headers, and no time to resume. | **871 s** | | |
| **It took** | **1,195 s** | stopped at 1,153 s | |
| The checker, on every log and one region's feed | **passed** | failed | passes |
| Confirmed from 10 to 915 s, of the links | 89.4%, or 852 MB/s | 86.3% | 90%: missed |
| A confirmation's p99 | 3.7 s | 4.4 s | 3 s: missed |
| A client's longest stall: within 40 s of the loss, and at any time after it | 22.1 s, 29.6 s | 46.9 s | 5 s: missed |
| A region's longest stall | 11.0 s | 11.2 s | 5 s: missed |
| 99% caught up, in link-up time | 130 s | 134 s | 120 s: missed |
| Polls refused; clients starved | none of 3,307,962; none | none; none | none |
| The nodes' seconds a GB | 23.4 | 23.0 | 20: missed |
| A client's memory and sockets | 449 kB, 2.02 | 519 kB, 3.13 | 150 kB, 2: both missed |
| The store's `GET`s a second | 2,952 | 3,008 | 2,000: missed |

The two runs differ in their machines as well as their code, and most of the fall in sockets is a correction of the driver.

| Seconds until | 50% | 90% | The last | The tail |
| --- | ---: | ---: | ---: | ---: |
| The first answer | 3.6 | 5.8 | 31.5 | 26 |
| The first confirmation | 7.4 | 11.2 | 33.6 | 22 |
| Caught up | 120.8 | 134.5 | 187.7 | 53 |
| Drained | 972.5 | 1,035.1 | 1,194.0 | 159 |

| Seconds for one request | p50 | p99 |
| --- | ---: | ---: |
| A handshake | 0.55 | 0.9 |
| A poll | 1.04 | 3.8 |
| A confirmation | 0.66 | 3.7 |

**Up to the 90%, the clients mostly sent.** Each was sampled once a second.

| A client | Cut | Handshake | Sending | Confirmation | Survey | Seat | Backoff | Cuts | Had used a lost node |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| All, up to the 90% | 5% | 2% | 88% | 3% | 2% | 0% | 0% | | |
| The first 90%, mean | 45 s | 17 s | 856 s | 28 s | 16 s | 0 s | 4 s | 15.2 | 31% |
| The last 10% | 58 s | 23 s | 868 s | 87 s | 28 s | 3 s | 8 s | 18.3 | 42% |
| The last 1% | 77 s | 29 s | 873 s | 101 s | 35 s | 3 s | 10 s | 22.5 | 52% |

| From 200 to 850 s, mean and highest | Busy | Withheld by the host | The tunnel's cores | The program's cores |
| --- | ---: | ---: | ---: | ---: |
| 13 nodes' machines | 54%, 67% | 12%, 39% | 0.51, 0.57 | 1.52, 2.01, and 0.15 for the gateway |
| 20 drivers' | 47%, 52% | 8%, 16% | 0.37, 0.40 | 0.58, 0.68 |
| 2 stores' | 10%, 12% | 6%, 7% | 0.18, 0.20 | 0.33, 0.36 |

The stand-ins use no disk. A call of the store took 51 ms, and the driver's timers were 19 ms late at p99.

**The last were last because their node was on a slower machine,** and because their links had more cuts. In the first run I had blamed more work. With a fifth core, the number of clients no longer mattered:

| A node, from 200 to 850 s | Seated clients | Withheld by its host | A `GET` took | Had clients waiting | Half had drained by |
| --- | ---: | ---: | ---: | ---: | ---: |
| The one with the most clients | 3,925 | 4% | 29 ms | never | 975 s |
| The one with the fewest | 2,304 | 11% | 32 ms | never | 969 s |
| The busiest region's writer | 2,851 | 10% | 72 ms | 7% of the time | 1,010 s |
| The slowest | 3,080 | 39% | 113 ms | 37% of the time | 1,094 s |

A node had clients waiting in 71 of the 488 samples near which its host withheld 30% or more, and in 4 of the other 1,505.

**The loss cost about three seconds of the fleet's work.** The fleet fell from 92% of its links to 70% for ten seconds, and had 87% in the next ten. The survivors answered 9,600 probes a second meanwhile.
Only the slowest node took seats back, from 15 s after the loss, and 577 clients waited. In the first run seven nodes had, and 10,400 waited.

## What stands in the way

I stop working on the fleet's speed here. Nothing below is fixed.

| Missed | What stands in the way | What shows it |
| --- | --- | --- |
| 90% of the links; a p99 of 3 s | **Nothing moves work off a slow node.** It doesn't stand aside while it has seats to take back. By the code, the others send its clients back 10 s after its last refusal. | The slowest node made clients wait for a third of the time, and yet kept the mean share of them. The best ten seconds had 93%. On [prompt nodes](#other-failures), 1,800 clients got 94% and 0.8 s through a loss. |
| A stall of 5 s | A late node takes seats back, and its clients then wait for appointments. It also gives up a lost writer later, as it doubts itself. Even on prompt nodes the failover has no slack. | The stalls of 29 s came nine minutes after the loss, after refusals. Most survivors moved the lost regions after 2.5 s, and the slowest after 7 to 10 s. The model's worst stall is 4.9 s. |
| Caught up in 120 s | **The bytes take 104 s,** since a client downloads 2.59 MB. The rest is its start, and about 2 s for each fault. It needs a smaller download or cheaper faults. | The median is 113 s, and the median of the real tablets 117 s. |
| 20 s a GB | A quarter of the time goes to being online: polls and handshakes after cuts, and each region's change every 30 s. The rest has [a flat profile](what-an-upload-costs.md). | With almost no upload left, the nodes still used 4.9 of their 19.8 cores. They answered 2,970 polls and 1,420 fetches a second. |
| 2,000 `GET`s | **Uploads are not the cause.** Each node has its own turns for commits and polls, and checks tokens by itself, so more nodes make more `GET`s. | Most nodes made 190 to 220 a second, whatever their clients. With almost no upload left there were still 2,680 in all. Six nodes with 300 regions and only 4,800 clients made 2,040. |
| 150 kB a client | The allocator's slack, and about 400 MB for each node that doesn't depend on its clients. | [Earlier counts](what-an-upload-costs.md#memory-the-target-is-missed) found 135 kB in use. |
| 2 sockets | A stream and a held poll each have one, so any probe's is over the limit. Fewer needs polls on the stream's connection. | Without probes it is 1.90, as a link is cut 5% of the time. This run had 830 probes a second. |
| 90% of the capacity at five times the load | **A storm of retries takes all of the time.** No seat limited arrivals, polls or downloads, [as it does now](appointments-for-every-request.md). | [See below](#other-failures). |

Six nodes of 8 cores are still not shown to carry the fleet. It took 20 cores, where five survivors have 40. After the loss it had up to 3.1 sockets a client, or about 25,000 for each of five.

## The fixes, each alone

Each row is one run of 200 clients that only upload, for 100 s on three nodes. The machine was busy, but the driver's timers were under 20 ms late. Each confirmed 95 to 96% of the links, and the checker passed.

| Change | Probes | Polls | Connections a second | A client's sockets | A poll's p99 |
| --- | ---: | ---: | ---: | ---: | ---: |
| None | 301 | 1,705 | 19 | 2.70 | 1.6 s |
| None, with `--burst-bytes 1400` | 6 | 1,692 | 15 | 2.36 | 1.2 s |
| **The driver's connections take turns by the packet** | 8 | 1,720 | 16 | 2.35 | 1.1 s |
| **A stream closes idle connections again after probes** | 316 | 1,675 | 20 | 2.45 | 1.6 s |
| A reset doesn't end the held poll (dropped) | 316 | 1,408 | 17 | 2.60 | 1.6 s |
| The two that were kept | 8 | 1,704 | 16 | 2.36 | 1.1 s |
| **Those, and the driver closes connections as a tablet does** | 6 | 1,696 | 16 | **1.90** | 1.1 s |

- **Turns by the packet** make bursts behave as packets do, at 13 s a GB for the driver in place of 18. They change only the measurement. A real link with one queue may still hold a poll behind a second of uploads, which no run here shows.
- **My wrong guess** was that probes left most of the idle connections. With no probes, 0.45 a client remained. A light client put a connection from before a reconnect back into the old pool, which its stream kept alive. A tablet's library closes it, as a test of both now shows.
- **Keeping the held poll after a reset** saves a sixth of the polls. But a network that has reset one connection may have dropped the other in silence, and a delete would then take 15 to 55 s in place of 2.

Seats were tried in their model. A node with room for 3,400 tablets has 2,400, gets 560 more, and for 8 s has other work of 60 or 100% of its capacity.

| Change | Longest wait between confirmations, at 60 and 100% | Refusals | Of the capacity, a minute into five times the load |
| --- | --- | --- | ---: |
| None | 13.8 s, 24.9 s | 1,705, 3,869 | 92% |
| Appointments of at most the shortage's age, in place of twice it (dropped) | 13.8 s, 26.7 s | 1,705, 4,479 | 93% |
| Of at most half its age (dropped) | 13.8 s, 21.2 s | 1,724, 5,560 | 77% |
| **No first cut for 10 s after the loss of a peer** | 2.6 s, 10.0 s | 141, 1,482 | 92% |

The 141 are from before the loss. That row is a first form, which knew of the loss at once. The final one, told 2 s late, cut waits of 12.4 and 25.0 s to 2.6 and 8.8 s.
**I had expected the tighter bound to halve the wait,** but the number who wait sets most appointments, and the bound few. It had [failed under overload before](the-start-of-a-shift-change.md#wrong-guesses) too.
A node that is really overloaded by the loss cuts its seats ten seconds later, and its longest wait stayed at 23 to 25 s.

I also had a node say that it is busy as soon as a peer was silent for a second. With 2,600 clients and one of three nodes frozen, the probes were 2,900 against 4,300 and 6,900 without.
But those three runs shared their cores with builds, and stalled for 10 to 21 s even before the loss, so they show nothing, for or against either change. I dropped this one, since its cost is certain: any pause of a peer would slow every client's failover by 2 s, for 90 s.

## Other failures

**These are far below full size:** single runs of 1,800 clients with 1,500 captures each, in 30 regions on six nodes, on one busy machine. The limit is 87 s, and each fault began at 30 s.

| Fault | Of the links | Confirmation p99 | Longest stall | Took | The checker |
| --- | ---: | ---: | ---: | ---: | --- |
| One region has a third of the fleet, and one node is frozen | 93.8% | 0.8 s | 3.7 s | 140 s | passed |
| Three of the six are frozen | 91.5% | 0.9 s | 5.9 s | 152 s | passed |
| All are killed, and start again with empty caches | 83.4% | 1.7 s | 10.0 s | 144 s | passed |
| The store hangs for ten minutes | 92% again after 20 s | 2.8 s | the outage | 768 s | **failed** |
| It hangs for two minutes | 95% again after 10 s | 2.5 s | the outage | 266 s | passed |

The failure is that the one real tablet had not drained when the run gave up on it. That is after 669 s at this size, which left it 39 s after the outage. It had sent 1.97 of about 2.1 MB, and its last sync then ended in step. Every other promise held. I left that limit as it is, and added the shorter outage.
**A store that hangs costs tablets many handshakes.** Each client opened a connection every 1 to 3 s throughout, and in the ten minutes the nodes answered 213,000 probes. At 5 KB each, that is 6 to 18 MB an hour for a tablet. No test shows it yet.

With all 300 regions on six nodes and one frozen, 4,800 clients that only upload got 92.8% of their links for 80 s. The p99 was 1.1 s, the longest stall 4.4 s, and the checker passed.
The same run beside many builds, with the driver's timers 744 ms late, had got 55%, 6.5 s and 26.9 s.

For overload, two nodes shared one core, or half of one, and the clients only uploaded. 8,000 clients offer 190 MB/s. The checker passed in each run, and no poll was refused.

| Clients, and the nodes' cores | Confirmed | Starved for 120 s |
| --- | --- | ---: |
| 2,400 on one | 55 MB/s on 0.8 cores, which is all that they offer | |
| 8,000 on one: about three times its capacity | under 11 MB/s for 50 s, and then 25 to 47 | 2,645 |
| 1,800 on a half | 20 MB/s after a minute, and still rising | |
| 8,000 on a half: about six times its capacity | **under 1 MB/s from 30 to 110 s,** and 1.9 at the end | 4,534 |

**So the target for overload is missed by far.** I blamed the cost of being online, which is about a core for 8,000 clients on such links. That was wrong: few of them ever got online. They gave up on their handshakes and came straight back, and [that storm](appointments-for-every-request.md) took the time. Other work shared that core too, so the capacities are rough.

## Earlier: on one machine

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

## Earlier: the first run on several machines

These are single runs of 3ba076ba with the writers' ranking that 491165a4 has, built without link-time optimization. The machines were VMs, AMD EPYC where I looked, whose packets pass through a tunnel with one thread.
Four of 8 cores had the stand-ins, and twenty of 3 cores each drove 2,000 clients, with the commands of [the manual](../docs/fleet.md#the-main-job-at-full-size).
I added `--burst-bytes 16800` to spare the tunnels. A real link's packets have 1,400 bytes and cost a node more. With no nodes, the store took 1,889 MB/s through six gateways, at a p99 of 54 to 75 ms.

### Six machines of 8 cores: stopped

Their tunnels were full within ten seconds, at up to 0.98 of a core, and each machine resent 2,000 to 10,000 segments a second. The hosts also withheld up to 62% of their time.
At 80 s the nodes confirmed 60,000 captures a second, a tenth of the fleet's rate, on 12.6 of their 48 cores. That measures the tunnels, so I stopped the run, and it has no verdict.
It does show that packet loss makes nodes call each other stuck. They lost 194 races for commits a second, and the slowest stood aside twice.

### Sixteen machines of 4 cores: the whole job

Three nodes, with 16% of the clients, were silently cut off at 58 s and stayed so. The tunnel and the gateway share each machine's cores with its node.

| 40,000 clients with 15,000 captures each | Result |
| --- | --- |
| **The limit** | **871 s.** A link must carry 20.74 MB, at 200 kbps less its cuts. That counts no headers, and no time to resume. |
| **It took** | **Over 1,153 s,** when I stopped it with 95% of the clients finished. I had set a limit of 1,150 s, where the documented one is 1,500. |
| Confirmed from 10 to 923 s | 86.3% of the links, or 822 MB/s. The target is 90%. |
| First answer: 50%, 90%, last | 3.6, 6.2, 31.2 s |
| First confirmation | 6.3, 11.9, 40.9 s |
| Caught up | 123.5, 136.5, 193.7 s. For 99% it took 134 s of link-up time, against a target of 120. |
| Drained | 995.5 s, 1,117.4 s, and not all. The tail is over 36 s, and the last clients that the checker names lacked 208 to 560 captures. |
| A handshake: p50, p99 | 0.64, 1.6 s |
| A poll | 1.12, 4.6 s. None of 3,076,643 was refused. |
| A confirmation | 0.73, 4.4 s. The target is a p99 of 3 s. |
| The longest stall after the loss: a client's, a region's | 46.9 s, 11.2 s. The target is 5 s. |
| The clients' time, up to the 90% | sending 85%, confirmation 6%, cut 5%, handshake 2%, survey 2%, backoff 1%, seat 0% |
| Cores computing, up to the 90% | nodes 17.8 (the busiest 1.7), store 2.8, driver 11.4. A call of the store took 65 ms, and the driver's timers were 15 ms late at p99. |
| A node's costs | 23.0 s a GB, and 519 kB and 3.13 sockets a client. The store took 3,008 `GET`s and 721 `LIST`s a second. |
| The checker | **It failed the run for the unfinished clients:** 1,909 syncs had not ended in step, and 1,769 clients had captures still to send. Every other promise held, on every log and one region's feed. No confirmed capture was lost or doubled. |

| Mean seconds of a client | Cut | Handshake | Sending | Confirmation | Survey | Seat | Backoff | Cuts | Had used a lost node |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The first 90% | 47 | 19 | 859 | 50 | 18 | 1 | 5 | 15.7 | 31% |
| The last 10% | 61 | 27 | 863 | 139 | 35 | 5 | 9 | 19.6 | 43% |
| The last 1% | 75 | 34 | 827 | 154 | 41 | 6 | 11 | 22.6 | 55% |

| From 200 to 850 s, mean and highest | Busy | Withheld by the host | The tunnel's cores | The program's cores |
| --- | ---: | ---: | ---: | ---: |
| 13 nodes' machines | 69%, 79% | 8%, 18% | 0.53, 0.58 | 1.47, 1.75, and 0.15 for the gateway |
| 20 drivers' | 48%, 52% | 8%, 20% | 0.38, 0.40 | 0.59, 0.77 |
| 4 stores' | 7%, 8% | 5%, 6% | 0.14, 0.16 | 0.22, 0.26 |

**The last were last because their nodes had more work.** They waited 89 s longer for confirmations, and a quarter more cuts cost them most of the rest. Hashing gave the busiest survivor 4,321 seated clients, and the idlest 2,181.
The three busiest machines were full, with what their hosts withheld. A `GET` took them 100 to 126 ms, and the other ten 28 to 60 ms. At about 1,050 s those three still seated 10,400 clients, while nine others had under 160 each.

| One node's profile, 10 s each | Kernel | Allocator | Runtime | HTTP | Our code | Hashes | TLS | Copies | Other |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Catching up, 1.1 cores | 34% | 10% | 11% | 6% | 6% | 8% | 7% | 5% | 14% |
| Only uploads, after the loss, 1.6 cores | 29% | 12% | 11% | 9% | 8% | 6% | 7% | 5% | 13% |

### The answers

1. **The processors of six such nodes would probably do, but it is not shown.** The fleet took 19 cores, where five survivors have 40. It also took 3.13 sockets a client, which is about 28,000 on the busiest of five. These machines allow 20,000 open files.
2. **A silent cut cost about six seconds of the whole fleet's work.** The first survivors moved its regions on after 2.5 s. The fleet fell from 85% of its links to 48% for ten seconds, and was back after 40 s.

### What seemed to stand in the way

The causes that say "probably" were not tested.

- **A loss sets off probes, and then takes seats.** The survivors answered 11,300 probes a second for 8 s, or 14 for each client that had lost its node. Seven of the 13 then refused clients, some taking back half of their seats, and 10,400 waited at 70 s.
  The stall of 46.9 s is probably a wait for an appointment. Probes probably feed themselves: each costs a handshake, which makes a node late, which makes its own clients probe.
- **Nothing moves work from a full node to one with room.** Regions go by their hash, and a slow node keeps its seated clients. Six nodes would be more even than 13.
- **Clients that have caught up cost more, where I had expected less.** Between 150 and 170 s, probes rose from 400 to 2,200 a second, streamed uploads from 16,000 to 25,000 for the same bytes, and the nodes' cores from 16 to 19.
  Connections stayed at 4,800 a second, though the links had only 630 cuts. Probably a poll or a fetch queues behind the client's own upload, and looks late. Bursts of 16,800 bytes may worsen that. That guess was wrong, as the next section shows.

## Earlier: why probes rose, and why a client waited 47 s

These are single runs of `cellsync fleet load` on a busy machine, with 100 to 400 clients, two to four nodes and the stand-in for S3. [Its fixes were tried later](#the-fixes-each-alone).

**Catching up was a coincidence, and my guess was wrong.** A client takes the cloud for busy for 90 s after a node has said so (`BUSY_SPELL`). Meanwhile it sends uploads of 3 s instead of 1.1 s, and hardly probes.
At full size the nodes refused seats from about 60 s, so those spells would have ended from 150 s on. I reproduced the step by pausing the nodes of 400 clients for 4 s in all, with bursts of 16,800 bytes.
About 90 s after their last refusals, uploads rose from 125 to 280 a second for the same bytes, and probes from 0.3 to 11. In runs with no pause, catching up left the uploads as they were. So the later rates are the usual ones, and the step needs no fix.

**Most of the usual probes come from the driver's bursts.**

| 100 clients for 80 s, with `--burst-bytes` | 1400 | 8400, the default | 16800 |
| --- | ---: | ---: | ---: |
| Probes | 21 | 178 | 355 |
| A poll's p99 | 1.2 s | 1.8 s | 2.3 s |
| Connections a second | 9 | 11 | 12 |
| A client's sockets | 2.44 | 2.82 | 3.12 |

The late requests are polls and fetches. With no cuts or lost replies, and the largest bursts, there were 223 probes, but no stream of uploads was opened again.
By the code, each write waits for a whole burst of the client's own upload, which takes 0.67 s, and a request is probed for after 1.2 s.
The smallest fix is to measure with `--burst-bytes 1400`, or to have `Socket::poll_write_vectored` in the driver's `radio.rs` reserve air time by the packet while it still writes by the burst.
A real link with one queue could hold a poll behind a second of uploads too. For that, `Link::first_reply` would add the window's `LEAD` to the due time of polls and downloads while a stream is open. They would then leave a lost node a second later.

**Lost replies cost connections as cuts do.** The small runs had more lost replies than cuts, and without them connections fell from 9 to 5 a second.
By the code, `Link::conclude` answers either by dropping the idle connections and the held poll. At full size, 2% of 25,000 answers adds 500 faults a second to the 630 cuts, which makes about four connections for each.
Idle connections are closed only once in a stream's life, so those of later probes stay: the run with no faults had 3.99 sockets a client. `Driver::run` in `stream.rs` could close them again after later probes.

**A lost node drew about three probes from each of its clients, not 14.** That is with one of four nodes frozen, and the others idle.
By the code, `Prober::turn` allows about six in 8 s unless a reply is punctual. So most of the 90,000 probes at full size probably came from the survivors' own clients, for whom a heartbeat that is 350 ms late is enough.
A busy node's word ends that, but `Seats::are_tasks_late` goes by a mean over 2 s, and `Cloud::is_busy` also needs most peers to be late. The smallest fix is for a node to say that it is busy as soon as it loses a peer while it has many seated clients. That would delay the failover from a second loss.

**The wait of 47 s is explained only from the code.** `Seats::ask` gives appointments of up to a second plus twice the shortage's age, if enough clients wait. A client adds up to three eighths, and while the cloud is busy it tries no other node.
Nothing calls it back when seats are free again. So a client that is refused once more 12 s into a shortage can return at 47 s. A bound of half the shortage's age would make that 23 s, at the cost of more refusals.
