# What breaks first as the fleet grows

The trail of the load and fault tests across machines. All ran on 8-core AMD EPYC VMs whose traffic passes
through tunnels in user space. One of them could take in 240 to 300 MB/s.

## Light clients, or more real tablets

40,000 real tablets would need about 600 of those machines. The cloud sees only a tablet's requests, so a
light client makes the same ones with nothing behind them. It records what it uploads as a history, and the
ordinary checker counts the feed. A separate counter would have been lighter on memory, and a second thing to
trust.

## 40,000 clients

1,000 captures each, 300 regions, the busiest with 1,180 clients, and one node lost at about 30 s. At the full
rate a client drains in 55 s.

| Run | Nodes, Ceph's copies | Mean and best 5 s | All drained | What it showed |
| --- | --- | --- | --- | --- |
| A, first build | 12, 3 | 410, 779 MB/s | 135 s | 79 failovers for one lost node, 27,000 timeouts, 4.5 GB a node |
| B, striped commits | 11, 1 | not known | 250 s | 973 failovers, 10,000 lost races, 78 GB written to store 55, 8.5 GB a node |
| C, careful failover, admission control | 12, 3 | 213, at least 484 MB/s | 259 s | one failover a node and no waste, 1.5 GB a node, but 354,000 refusals |

**A wrong guess.** After run A, `curl` alone got 850 MB/s into the same Ceph, so I took the store for the
limit. Run B cut the store's work to a third to show the nodes reaching 1 GB/s, and was worse. The nodes used
2 to 3 of their 8 cores. What was full was their network: a node that isn't a region's writer takes a byte in and
sends it on, and the writer takes it in and sends it to the store. A node whose own link was full found every peer
slow, declared them dead, and wrote their regions itself, which lost races and filled the links further.

Run B's read-back was stopped after five of its eight parts, and one of its nodes never started. It also failed
269 clients by a mistake of the test: the protocol lets a reply confirm only the first frames, and the light
client took that for an error.

**The first cure overshot.** In run C one confirmation slower than 5 s halved a node's limit, which took 20 s to
double. With 40,000 clients there is always one slow confirmation. Nodes refused uploads while holding a twentieth
of their budget. The limit now halves only when most confirmations are slow. With 10,000 clients on 3 nodes that
drained in 75 s, against 70 s for the first build with no control, so it costs little and has not been shown to
gain. It was not run with 40,000.

**Below the network's limit** the same build as B scaled evenly: 2,000 clients a node on 3, 6 and 12 nodes, with
no refusal, and confirmations as quick on 12 as on 3 at the median.

### Straight to the writer

Replies now name the region's writer, and a client that was given that URL goes there. A byte crosses a node's
link twice and no longer four times. Each node also got a gateway of its own, on loopback.

| Run | Ceph | Confirmed in mid-run | All drained | Refused | A sentry's longest wait |
| --- | --- | --- | --- | --- | --- |
| D, `672e22d` | 20 machines, default tuning | about 750 MB/s | 115 s | 46,000 | 26 s |
| E, the same build | 20, tuned | about 850 MB/s | 95 s | 9,600 | 19 s |
| F, `a6f4c24`, 1,200 captures at 220 kbps | 40, tuned | 968 MB/s | 102 s | 7,800 | 11 s |

Each had one failover a node. A client drains in 55 s at best in D and E, and in 60 s in F.

**The bottleneck moved to the store.** In D no machine was short of processor time, yet some store calls took 8 s.
`rados bench` got 1.5 GB/s from the same Ceph, with the queues piling up on one machine, so I first blamed that
machine. But it carried only half as much in my load as in the bench. Ceph had taken the virtual disks for spinning
ones and throttled them, the bucket's index was on 8 placement groups, and a gateway allowed 100 MB in flight. I
changed all three at once, so I don't know which mattered. In E reads were quick and only long writes had a tail,
so F spread the same cores over twice the machines. That helped less than I hoped: on the busiest nodes 2% of
writes still took over 2 s. Three nodes took half this load with no such tail, at a higher rate each, so what is
left is probably the network that all the machines share, which carries 4 GB/s in F. That is not shown.

**A region's commits go one after another,** and a striped one waits for its slowest stripe and then for its slot.
So one slow write in fifty is enough to make a sentry wait 5 to 9 s. Starting the next commit's stripes early would
hide some of that, and was not tried.
Slow writes were later [sent twice](region-log.md#a-slow-tail).

**The hint has a price.** All tablets of a region are now on one node, and when it vanishes they all sit out an
upload's timeout of 26 s, though the region takes writes after 3.6 s. That is the p99 of confirmations. Giving an
upload up when a poll stalls would cut it to 10 s, but would also end healthy uploads under overload.
Tablets later learnt to [ask a second node](upload-pacing.md#a-node-that-goes-silent).

**Clients can't time a failover** for the same reason, which is why each region has a sentry that waits for nobody.
At the full load the store's tail hid the failover from them too. With a quick store their longest wait was 2.9 s.

## 1,000 real tablets

The full run (990 tablets of 100,000 vectors and 10 of 2M, 15,000 captures each, 6 nodes) gave no result, by two
mistakes of mine. I sized Ceph by its total, and one of its twelve disks filled while the mean was at 70%, so the
store took no write for ten minutes in mid-drain. The tablets waited, and went on draining once there was room.
But the workload's back office had given up after five minutes, and its error threw away every history before the
checker saw it. It now records a refused write and goes on. A smaller run (30,000 vectors, 2,000 captures) kept
every promise, but drained in 128 s against a raw time of 123.

The second full run, at `5b6c673`, had a Ceph with twice the room and its placement groups evened out, and met every
target. Its tablets overlap their uploads. A third of its half hour went on waiting: small imports queued behind the two
full ones, since a node imports one region at a time, and then 990 tablets waited five minutes for ten to regroup
their first download on shared cores. Search took 305 µs at p50 and 3,460 at p99 on the small tablets, eleven to a
core, against 3,340 when idle. On the full ones, five to 8 cores, it took 751 and 1,330 µs, against 1,260. The search was
rewritten after this run, so those times are not the release's.

## The corpus

The first run to 60M showed an import waiting on the store and not the processor: 2 of 8 cores were busy, one 4 MB write
was in flight, and the 3 GB of originals were read twice. After the publisher overlapped those, the same run gave:

| | Before | After |
| --- | --- | --- |
| The first three regions, which hashed unevenly | 190 s | 99 s |
| The next 27 | 1,182 s | 992 s |
| Read for those | 185 GB | 100 GB |
| A node's heap at rest, at 6M and 60M | 548, 854 MB | 405, 619 MB |

The gain at 27 is smaller than I expected. Each region spends about 40 s being sent, and often waits for another on
the same node. The surprise in the costs is that an idle cloud's heartbeats cost more than its corpus and changes.

## Beside the baseline

On one idle VM, `baseline` and `a6f4c24` ran in turn three times. With 3,000 light clients on 3 nodes and a folder,
both drained in 28 s. A confirmation took 51 ms at the median on the baseline and 106 to 138 ms after it, probably
because a busy node now paces its commits to spare the store.

Eight real tablets showed two faults that no other test had. The overlapped uplink gained nothing on a short drain
(121 s against 120), because its last request also carried captures made since the reconnection; ending it at the
backlog's end gave 116 s. My guess had been that a cut wastes both requests. And a small tablet's search p99 had gone from
2.0 to 4.6 ms. A later change took it from 2.3 times the baseline's to 1.5 times.

## The heal is worse than the fault

Through sixteen faults the checker found nothing, and a cut-off node's regions took writes again in 2 to 3 s. But
when a 14 s partition *ended*, they stalled for 11 s, in three of four. The node announced itself on a fresh
connection and took its regions back, while their commits waited behind a store request that TCP wasn't due to
resend yet. No test on one machine could show that, since a paused process has no retransmission timer. A store
call that later ones have overtaken is now sent again.

## The cap decides a tablet's tail

The first benchmark run had a p99 of 3,850 µs, and 963 µs without the memory cap. The tablet's files took 1.04 GB
and its heap 88 MB, against a cap of 1,000 MB, so a tenth of its pages were always on disk. No test of the index
alone had a cap. The report has shown bytes read from disk since then.

## The test's own limits

Reading 40M captures back is 190 GB of JSON. At first every region's reader began with the same node, which took
five minutes. The checker also scanned the whole history once for each sync, which took minutes after a ten-minute
fault test.

The feed can now give vectors as base64, and 48M captures are read back and checked in about 100 s. One more run of a
lost node, with 8,000 clients on 3 nodes and Ceph, gave no result: two thirds of its readers fell back on the same
survivor, and its machines were given up before they had finished. Its logs show the takeover after 3.6 s.

## What the corpus benchmark does

`cellsync fleet corpus` imports regions of 2M vectors, as many at a time as there are nodes. At each number of regions it rests, makes 30,000 changes
an hour as single writes, and retrains. It reports the time, the nodes' heap and the store's requests and bytes for each of those.
`--upserts` adds a bulk load through the JSON API into one region, and times the reads that wait beside it.
