# Checking the promises from outside

**The problem.** The promises are about what clients see, under faults that leave outcomes unknown. A
check has to be sound (no complaint about a legal history), or people learn to rerun it. It has to be
cheap enough for 2M records and 50,000 searches, since latency and recall must come from one run.

## Options

| Option | Why not |
| --- | --- |
| Assert inside the workload, against a model kept up to date as it goes | An answer can name a version before the write that made it has returned to its own client. The workload would have to wait for that, which removes the races that it is there to cause. |
| A general linearizability search | Tablets are not linearizable: they are rightly stale. And the API hands out versions, so there is no order to search for. Not built. |
| **Record everything, then give each write a range of versions** | Chosen. One function says *must*, *may* or *must not* for a write and an answer. Hits, probes, counts, reads and recall all use it. |

The price is that a write with a wide range is hardly checked. A shared capture's version is never told
to anyone, so its range closes only when its tablet shows nothing pending or the feed shows it. The fault
test therefore reads status and feed several times a second.

## Exact search for every timed query

Exact search at each answer's own version would be 50,000 scans of 3 GB. But nearly all rows never change.
One pass finds each query's best ten among those. A second keeps the changing rows that beat that tenth,
usually none or one. The truth at any version is then a merge of a dozen scores. The cost depends on the
number of distinct queries, so a run goes round 4,000 of them, 80 s apart at 50 a second.

## Making random queries meet the bug

A random query meets a given deleted record about once in 200,000 searches. So a tenth as many *probes*
search for the very vector of a record that was inserted, deleted or captured. They are left out of latency
and recall, which they would flatter.

The first full-size run passed recall at 0.967 and failed on probes: 4 of about 300 searches for a
capture's own vector missed it. The 20,000-record demo and twelve seeds of the fault test had passed. A mean
recall can't see a 1% loss of captures, which are under 1% of the records.

Probes of the region's own records still fail on generated vectors at 2M: 56 of about 4,500, and 32 once a query
was routed as deeply as a record is placed. The check was left as it is. Letting a share of probes miss would also
let through a version that lacks a few records, which is what they are there to catch.

## Generated vectors

Round blobs are far easier to route than embeddings, and a benchmark on them would reward the wrong
design. The topics here are flat clouds along shared directions. Their shape was chosen by comparing with
the `text` set in NumPy and Faiss (plain k-means cells, exact distances inside, 500 queries, one run).

| 400,000 vectors, 128 a cell | Score of 1st, 10th neighbour | Records scanned for recall 0.95, 0.97 |
| --- | --- | --- |
| `text` | 0.69, 0.57 | 15,219, 26,965 |
| **4,000 topics, skew 0.9, 32 axes, spread 1.3, noise 0.5** | 0.67, 0.57 | 21,665, 40,329 |
| the same, spread 2.5, noise 0.7 | 0.59, 0.47 | 123,300, 185,708 |
| 1,000 topics, 24 axes, spread 2.0, noise 0.7 | 0.67, 0.57 | 8,751, 20,121 |
| 4,000 topics, skew 0.7, spread 1.8, noise 0.6 | 0.60, 0.46 | 149,999, 193,085 |

I expected the chosen shape to get easier at 2M, as its small topics fill up. It stayed harder than text:
79,850 records against 47,565 for 0.95, with 512 a cell. A benchmark that errs hard is the safer mistake.

## Threads for clients, tasks for links

Waits are counted from when a request was due. Tokio's timers tick in milliseconds, twice the whole budget
for a search, so each client is a thread with a blocking HTTP call. Links and light clients need to be many
and cancellable, and a millisecond is nothing to them, so they are tasks.

## A second opinion

The checker and the workload were written beside the product, so a model that had written neither made
another pair in Python, from the HTTP API and the commands alone. It is not kept: one checker is enough to maintain.

It differs in how it looks. Records carry a group of about 120, and most searches filter by one group with
k = 1,000. So each answer shows *all* that its version holds of the group, where a probe shows one record, and two
parties that name one version must agree on every write. Its tablets also add from several threads, change
regions and tokens, lose their indexes and take bundles. A dropped hit, a raised version, a doubled capture and a
revived delete were each planted in a record of it, and each was named.

In eight runs on one machine, with about 160,000 searches and 630 kills and pauses, it found nothing. Its only
complaint, there and across machines, was its own error: it wanted ten hits from versions that came before a region's
first record. Every bug of that review came from reading or from the simulator, and most of them needed a damaged disk or a restore, which real processes rarely meet.

It also played three traps once at full size. A region that grew from 100 to 200,000 records on new topics, with no
retrain, kept a recall of 0.976 or more. A filter found the best ten of its 25 matches every time. And that tablet's
folder gave the same hits and scores on AVX-512 and, under `qemu-x86_64`, on AVX2 and on SSE2 alone.

Across machines the two ran side by side twice, for 13 and 9 minutes, and neither found a fault. The first run's
waits were like the second's, which are in the manual, except that a paused Ceph machine cost 10.6 s and a slow
one 10.2 s. A `verify` of that run's store, of about 40,000 writes, had not answered after a minute and a half and was stopped.

## The release

Copies of slow writes, pings and the lookout came after those runs. So a model that had written none of the code made a third
client and checker, again in Python and not kept, without reading `crates/fleet/src/check`. Each search lists a whole group of about
40 ids, and narrows the versions of their writes until a range is empty or the record ends. Eleven anomalies were planted in
one record, from a dropped hit to a stale sync, and each was named.

| Run | Commit | Result |
| --- | --- | --- |
| Seeds 0 to 99,999 | 80e5152 | Three failed, from two bugs |
| The same seeds | aef9193 | All passed |
| 900 s across machines, with 27 faults | 80e5152 | Neither checker found a fault. The waits are in the manual |
| 150 s across machines, with 8 of them | aef9193 | The same, in 180,000 searches. A paused node cost 3.6 s, and all nodes' power 3.1 s |
| The same seeds | 8bc6dc1 | Seed 11432 failed: see [simulator.md](simulator.md#a-second-look) |
| 230 s across machines, with 15 faults | 8bc6dc1 | No fault in 265,000 searches. Nodes cost 3.1 s at most, and a paused Ceph machine 11.4 s, of which 11.0 were its own |
| The same seeds | 8e0c016 | All passed |

Neither of the first two bugs lost data. In seeds 42375 and 79675 a node was paused in a retrain until its sample had been collected, and
answered 410 to a good request. In 47666 a first open on a full disk left an identity that was never synced. The second open
ran on it, a crash took it away, and the third failed.

In the long run, 25 of this client's cloud writes had no answer and took effect, each whole. Two of its tablets came back on a new
machine with empty disks, but held no unsent capture then, so that loss was not staged. `verify` found that run's store of 98,834 slots
sound in 54 s, beside the second run's load. The pings held across machines, where no link was full.

It also read the simulator's narrowed excuses, and found two that are still a little wider than the promises. A tablet may let go
of a capture that it has *sent*, where the promise says *confirmed*: the feed must still have it. And a flipped bit lets it stop searching
any id written within about a record's length of that bit, though only one capture may be missing from the feed.
