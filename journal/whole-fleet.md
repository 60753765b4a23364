# The whole fleet's shift change

## The question for many machines

One idle machine of 32 cores is full at 15,000 light clients, with their six nodes and a stand-in for the store. It can't say whether
six nodes of 8 cores carry 40,000 TLS clients through the loss of one, whether three do with none lost, or whether a real store takes
0.9 GB/s from them. The smallest cluster that can has the six nodes, a gateway for each, eight disks for 130 GB, and eight drivers.

**The cluster didn't answer it.** Its network gave out first.

## On one machine

Both runs had 300 regions, six nodes and the stand-in for S3, on an idle EPYC VM.

| Clients | Uploads | What happened |
| --- | --- | --- |
| 15,000 | short requests | There was a probe for each upload, and about 55% was confirmed. The nodes used 12 cores, and the drivers the rest. |
| 20,000 | streams | 1% was confirmed in the first 50 s, with 11,000 new connections a second. The drivers used 19 cores, and the kernel had half of the machine. |

We blame the search for a free port, since all clients had one address, but took no profile. Each connection on loopback now has an address of its own. Neither run has been repeated.
The second also showed that tablets never backed off, which [is fixed](upload-stream.md#a-storm-of-probes). In it, 17,157 clients were undrained at the limit, and the check of confirmed writes held.

## On thirty machines

There were six nodes of 8 cores, six gateways and eight disks of 4 cores, and ten drivers of 6. The store was Debian's Ceph with **one copy** of each object. It all took 65 core-hours.
Each machine's traffic passes through a tunnel with one thread, which turned out to carry about 95,000 packets a second. We had sized the run by bytes, and a client causes about 30 packets a second.

**40,000 clients.** Within five seconds a node's tunnel was full, and dropped 10,000 packets a second. The nodes used 2 to 3 of their 8 cores, the drivers and gateways half of theirs, and the disks a fifth.
The node that we sampled stored 0 to 47 MB a second, where its share was 155. One node was cut off after 48 s. After seven minutes under half was stored, and we ended the run with no read-back, so the checker gave no verdict.

The trigger was the test's network, but what followed was the product's own, and [has been fixed since](a-full-network.md):

- **A node doesn't see a full link as overload.** It had processor time, so it refused next to nothing at first, and told no tablet to stop probing. It answered 700 probes a second.
- **Nodes took each other for stuck,** 10 to 15 times each, and stood aside eight times in all. Each time their tablets moved to other full links. Then several wrote one region, and a node lost 30 races a second.
- **The nodes ran out of open files,** whose limit of 20,000 could not be raised. The 1,024 that a node keeps didn't suffice: one failed to reach its peers and to read its certificate.

Three nodes were not tried, as each would have needed four times the packets and more files than it could have.

**15,000 clients,** in 60 regions, were meant to fit. One node failed to start, as the last run's process still had its port, so five took them, and four after the loss.
They confirmed 81% of the links, a confirmation took 8.5 s at p99, and 99% had caught up in 109 s. The tunnels were 95% busy before the loss, and dropped up to 10,000 packets a second after it.
Every promise held. One part took 170 s longer than the others to end its shift change, though its clients had all drained. Probably a back-office call to the lost node waited out its limit of 300 s.

## The second question for many machines

Do 40,000 TLS clients, at the full 0.93 GB/s, keep every promise and meet the targets on 48 node cores, through the loss of a sixth of those?
One machine can't say: the clients alone take 30 cores, the nodes 34, and the captures 100 GB.

A borrowed machine carries the packets of about 2,500 clients, so **six machines can't be the nodes.** The smallest cluster that answers has these:

| Machines | Cores each | Why so many |
| --- | ---: | --- |
| 24 nodes, of which 4 are cut off | 4 | Each of the other 20 then has 2,000 clients. The node is held to 2 cores, and the machine's tunnel takes 1.3 more. |
| 20 drivers | 4 | 2,000 clients take 1.5 cores, and their tunnel 1.2. |
| 8 gateways | 6 | Each passes on 120 MB and about 1,500 requests a second. |
| 8 disks | 4 | Each has room for 20 GB, with one copy of each object. |

If the nodes turn out to be short of processor time, the same run follows once with all 4 cores for each, which tells an operator what is enough.

## On sixty machines

**The targets were missed, and the question is still open,** since the nodes used only 20 of their 48 cores. [The last section](#the-results) has the figures and the checker's verdict.
The store was Ceph with **one copy** of each object. The build had the [fix for a full network](a-full-network.md) and no link-time optimization, and came before the release's last changes.
The cluster took 153 core-hours. It was held for 36 minutes, and stood idle for 22 of them by our fault. No time was left for a second run.

This time the cloud didn't collapse. It confirmed 50 to 58% of the links in its better stretches. No node ran out of files, the nodes' tunnels dropped 941 packets at the peak, and a writer was taken for stuck twice.
We didn't isolate what held it back. The logs show these things:

- **The machines didn't get their cores.** Over the peak their hosts withheld up to 17% of a node's time, 20% of a disk's and 43% of a driver's. One node lost 38% for seconds on end.
- **The store stalled, and unevenly.** Two gateways of the eight refused calls for most of the first minute, and so held up six nodes. On a node of another gateway, a commit's write took 15 to 30 ms at best,
  and 0.3 to 3.8 s in most of the slow stretches.
- **Nodes stood aside in turn, 65 times.** In 61 of those, a node's trial of the store failed while another's was quick. That is right for a node whose gateway has failed, but 21 of the 24 did it,
  and each time their tablets and regions moved. **This is the product's own, and is not fixed.** Nothing limits how many nodes stand aside for their store, as one in four does for processor time.
- **Nodes refused 52,000 requests in the first 10 s, with processor time to spare.** Machines that are kept waiting delay pings as a full link does, so the new rule probably turned tablets away.
  It may have shed more than it had to. A node neither logs nor counts that its link is full, so we can't tell.
- **The busiest region finished last.** It has a tenth of the clients, and five of the seven that the checker named as short.

The roofline is the nodes' processor time. At 34 to 42 s a GB, 0.93 GB/s takes 31 to 39 cores before downloads, of the 40 that are left after the loss. So even a sound run has next to no slack.
The next one needs machines with cores of their own, a store that has first been shown to take 1 GB/s alone, and a metric for each cause of a refusal.

## Both runs with faults, to a verdict

The run on sixty machines left nine failures of "a capture reaches the cloud once" unprinted. That counter took both doubled captures and clients that hadn't finished, so what those nine were can't be known.
Unfinished clients now fail a line of their own, "All of a client's captures have arrived by the end".

That run and the one with a slow writer were then played on 8 cores of a machine with a load average near 90 on 32. The release build was from before that split, and before [contention was passed back](bugs/contention-drew-more-writers.md).
Both were `cellsync fleet load --bucket --nodes 6 --changes-per-write 200 --tablets 1 --memory-mb 0 --limit-s 300`, over TLS, once each.

| | A stalling store | A slow writer |
| --- | --- | --- |
| Flags | `--clients 3000 --regions 24 --captures 900 --lose-node-at-s 45` | `--clients 1500 --regions 30 --captures 1800 --lose-node-at-s 60` |
| Other faults | Each node had a TCP proxy to the store. For a minute, two were stopped for 8 to 15 s at a time, with 1 to 3 s between. Otherwise each was stopped for 0.3 to 3.8 s after a mean of 8 s, until 150 s. | The busiest region's writer was stopped for 400 ms in every 500, until the read-back. |
| Confirmed at the peak, of the links | 38% | 83% |
| Confirmation, p99 | 11.3 s | 2.8 s |
| The last drain, in link-up time | 154 s | 148 s |
| The longest stall of a region; of a client | 4.2 s; 51 s | 3.2 s; 18 s |
| Times that a node stood aside | 4 | 1, the slow one |
| The drivers' timers, late at p99 | 560 ms | 428 ms |
| Captures that were lost, doubled or unsent | 0 of 2.7M | 0 of 2.7M |
| The checker | **Every promise held.** | **Every promise held.** |

The first has under a tenth of the clients, and each has half the captures of its original. So they show no loss under these faults, and say nothing of the whole fleet's speed.
Clients' stalls missed their 5 s in both. The drivers were short of processor time, and we didn't separate that from the faults.

## The status

A node read each region's log up to its end, which for a region that it doesn't write is up to 128 slots. It now asks each writer for its regions, and does the work itself only if there is no answer.
With eight regions of 40 slots, that took the status from 214 GETs to 53. Its aim of 1 s is missed: the median was 1.3 s in both the overloaded run of 20,000 and that of 15,000. A cache was the other option, but an operator who has just written expects to see it.

## The light clients

| For 1,000 clients at the peak, one run each on a busy Xeon | Cores | In the kernel |
| --- | ---: | ---: |
| Before | 1.03 | 0.21 |
| With mimalloc, and a runtime of one thread | 0.77 | 0.18 |

The two were not measured apart. Nor were two later savings: a second encoding of each frame, and a read that found nothing.
**The aim of several times cheaper is missed.** The profile is flat. The kernel, the ciphers and the handshakes come to about a third, and can't shrink without easing a node's traffic. Most of the rest is a tablet's own sync, and the libraries under it.

## Bulk loads

1.5M upserts read 61 GB, which was blamed on each publish reading its cells' codes. By arithmetic that is only a third. The recall check reads all the originals whenever a sixteenth is new, which comes to 16 times 2.3 GB.
Larger publishes would delay reads, and rarer checks would weaken recall's guard. So a node keeps the region's blobs on its own disk while a bulk load lasts.
[The full load](bulk-loads.md) then reads 2.5 GB.

## The results

Twenty EPYC VMs each ran `cellsync fleet load --cloud URLS --part I/20 --clients 2000 --regions 15 --changes-per-write 200 --captures 1800 --tablets 1 --limit-s 300`.
One such machine carries too few packets to be a node of 8 cores, so the cloud had **24 nodes of 2 cores**, and four were cut off after 45 s. The store was Ceph, with one copy of each object.

| 40,000 TLS clients | Result | Target |
| --- | --- | --- |
| Confirmed at the peak | 344 MB/s, or 36% of the links | 90% |
| Confirmation, p50 and p99 | 1.1 and 21 s | p99 3 s |
| Caught up and drained | The medians were 166 and 205 s. 3,125 clients had not finished at the limit of 300 s. | 99% caught up in 100 s |
| The longest stall of a region; of a client | 25 s; 235 s | 5 s |
| The checker | **It failed the run** for those clients. It also counted 16 failures of "a capture reaches the cloud once", and the seven that it printed were clients with captures still to send. No confirmed capture was lost, and the other promises held. | |

The nodes used 20 of their 48 cores. The machines' hosts were short of processor time, the store stalled, and nodes stood aside in turn.
[Smaller runs](#both-runs-with-faults-to-a-verdict) with such faults kept every promise: one of 3,000 clients on a stalling store, and one of 1,500 beside a slow writer.

These runs of `cellsync fleet load --cloud URLS` used TLS and [the stand-in for S3](../docs/fleet.md#a-store-with-a-buckets-delays), on a Xeon VM of 32 cores that was overloaded with other work.
In the first two rows the clients had next to nothing to download.

| Clients and nodes | Result | Target |
| --- | --- | --- |
| 2,400 on two nodes that share 8 cores; three runs | 54 MB/s is confirmed. A GB costs the nodes 34, 42 and 35 processor seconds. A client takes 345 to 365 KB, and 3.0 to 3.3 sockets. | A third of 0.2.0's time, and 150 KB: **missed** |
| 2,400 and 2,800 on two nodes that share one core. That is 2.0 and 2.3 times the 28 MB/s that the core confirms for 1,200. | In three periods of 25 s, the first run confirms 32, 45 and 68% of that capacity, and the second 67, 69 and 72%. | 80%: **missed** |
| 1,500 in 30 regions on six nodes. The busiest region's writer is stopped for 400 ms in every 500, and another node is frozen after 60 s. | The peak uses 92% of the links. At p99 a confirmation takes 1.2 s, and catching up 96 s. All have drained within 290 s. The run was ended during its read-back, so the checker gave no verdict. | 300 s: met |
