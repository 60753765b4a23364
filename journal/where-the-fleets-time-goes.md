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

## On several machines

These are single runs of 3ba076ba with the writers' ranking that 491165a4 has, built without link-time optimization. The machines were VMs, AMD EPYC where I looked, whose packets pass through a tunnel with one thread.
Four of 8 cores had the stand-ins, and twenty of 3 cores each drove 2,000 clients, with [the documented commands](../docs/fleet.md#the-main-job-at-full-size).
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

### What stands in the way

None of these is fixed, and the causes that say "probably" were not tested.

- **A loss sets off probes, and then takes seats.** The survivors answered 11,300 probes a second for 8 s, or 14 for each client that had lost its node. Seven of the 13 then refused clients, some taking back half of their seats, and 10,400 waited at 70 s.
  The stall of 46.9 s is probably a wait for an appointment. Probes probably feed themselves: each costs a handshake, which makes a node late, which makes its own clients probe.
- **Nothing moves work from a full node to one with room.** Regions go by their hash, and a slow node keeps its seated clients. Six nodes would be more even than 13.
- **Clients that have caught up cost more, where I had expected less.** Between 150 and 170 s, probes rose from 400 to 2,200 a second, streamed uploads from 16,000 to 25,000 for the same bytes, and the nodes' cores from 16 to 19.
  Connections stayed at 4,800 a second, though the links had only 630 cuts. Probably a poll or a fetch queues behind the client's own upload, and looks late. Bursts of 16,800 bytes may worsen that. That guess was wrong, as the next section shows.

## Why probes rose, and why a client waited 47 s

These are single runs of `cellsync fleet load` on a busy machine, with 100 to 400 clients, two to four nodes and the stand-in for S3. None of the fixes was built or tried.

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

## The question for a second run on several machines

**Does the whole fleet drain to the last capture within the documented 1,500 s, with the checker's verdict, when nodes are silently lost at the peak? With which figures?**
One machine of 32 cores can't answer that, since nodes and driver fill it at half the rate.

The smallest cluster that answers it has 146 cores. The stand-ins were 7% busy and kept 43 GB, so two machines of 32 GB do in place of four. The drivers were 48% busy, so 25 of 2 cores do in place of 20 of 3.
The nodes stay 16, as six fill their tunnels. They get 5 cores in place of 4, since the tunnel, the gateway and the host had filled the busiest three.

**Those drivers were too small, so I stopped that run after three minutes.** The hosts withheld a quarter of their time, and the rest was full. The question stands, for 20 drivers of 3 cores, and 156 cores in all.
