# What breaks first as the fleet grows

The trail of the load and fault tests across machines. All ran on 8-core AMD EPYC VMs whose traffic passes
through tunnels in user space. One pair of them carried 160 MB/s, measured once while others were busy.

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

The next thing to try is to send a tablet straight to its region's writer, which halves a node's traffic. It
needs the tablet to have that node's URL, which it may not.

## 1,000 real tablets

The full run (990 tablets of 100,000 vectors and 10 of 2M, 15,000 captures each, 6 nodes) gave no result, by two
mistakes of mine. I sized Ceph by its total, and one of its twelve disks filled while the mean was at 70%, so the
store took no write for ten minutes in mid-drain. The tablets waited, and went on draining once there was room.
But the workload's back office had given up after five minutes, and its error threw away every history before the
checker saw it. It now records a refused write and goes on. There was time only for a smaller run.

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
