# Storing uploads apart from their order

## Problem

In 0.1.0 all of a region's bytes go through its writer, and its commits go one after another. With 40,000 clients
that took 12 nodes: hashing gave the busiest 1.8 times the mean, and one slow write in fifty made a confirmation's
p99 27 s. A region with a tenth of the fleet can't be spread at all. [region-log](region-log.md#bodies) had set the
other design aside because orphans need a fence of their own.

## The two designs

- **Placement by load** (5a0181c, removed in fa4614f). Keep the path, and give regions to writers by rendezvous hashing
  with bounded loads, weighing each by its devices. It is 90 lines and needs no new format.
- **Stored uploads** (chosen), as in Kafka's diskless topics. The receiving node stores many regions' frames as one
  object, and the writer logs a reference.

All runs were over TLS on AMD EPYC VMs, with Ceph on 56 machines of 3 cores, three copies and a gateway on each.
The clients were 0.1.0's, which only upload and poll, changed to send 66 KB a request. One region had a tenth of them.
Each run was made once.

| | Stored uploads | Placement by load |
| --- | --- | --- |
| **10,000 clients at 800 kbps, 6 nodes of 8 cores, no fault** | | |
| Confirmed | 935 to 975 MB/s | 863 to 964 MB/s |
| Confirmation, p50 / p99 / worst | 0.50 / 1.0 / 3.0 s | 0.61 / 1.1 / 14.2 s |
| The slowest 1% drained in (33 s at best) | 39 s | 52 s |
| The busiest node's writes over the mean | 1.04 | 1.1 to 1.3 |
| **40,000 clients at 200 kbps, 10 nodes of 5 cores, one cut off after 30 s** | | |
| Logged before, in and after the 10 s of the loss | 924, 807, 898 MB/s | 828, 797, 756 MB/s |
| The busiest node's writes over the mean | 1.02 to 1.06 | 1.12 to 1.27 |
| Confirmation outside the hot region, p50 / p99 | 0.8 / 11.4 s | 1.6 / 10.1 s |
| A sentry's longest wait there | 14.6 s | 19.2 s |
| The hot region | not timed apart; 97% of all bytes were logged in 80 s | drained in 128 s (61 s at best), p99 43 s |

The second pair ran on a Ceph that was half full or more, and fuller for placement. Its small writes took 120 to
400 ms on average, against 40 ms in the first pair, so the store set both tails, along with one machine that was
slower than the rest. These clients also wait 10 s on a silent node. So the pair compares rates and balance, and
says little about the tail. The 39.6M captures outside the hot region were read back from the stored uploads, each once
and bit for bit. The hot region's read-back was stopped for lack of time.

Placement did better than I expected: with a quick store and a hot region that fits one node, it is nearly as good.
It fails when a region is as large as a node's share, or its writer is slow, since that region then can't move or
spread. It also balances enrolled devices, and not active ones.

On a virtual clock with one write in fifty 2 to 6 s late, the worst case for a name that can't change went from a p99 of
10.3 s to 5.4 s, and the other from 2.3 s to 1.1 s. An object's copy can take a new name. A slot's still can't.

**What it costs.** A second write before each confirmation, a new format, and a read for each upload when the feed is read:
14,000 to 17,000 a second when some 70 readers went flat out. Uploads under 16 KiB therefore still go into the slot.

## The fence, and erasure

| Option | Verdict |
| --- | --- |
| A minimum age for orphans | Only makes the loss rarer. A node can pause between storing and referring. |
| A floor that writers check after their commit, as the log's | The slot is then already in the log, with marks that say the captures are saved. |
| Rewrite all objects by region soon afterwards, as WarpStream does | Erasure is simple, but every byte is written twice. |
| Advance each log's fence with its own uploads | One node with a clock ahead would shut all others out. |
| **The collector fences each log, and copies out what a log still needs** | A slot a region for each collection, and copies only for a region that keeps captures past their retention. |

## The trail of bottlenecks

1. **One machine first.** A node took 14 CPU seconds a GB with a folder for its store. No function of ours was over 2%.
   The allocator was a sixth, so I expected the cluster to be short of processor time. It wasn't.
2. **Open files.** At 40,000 clients three of six nodes stopped accepting, in silence. Every relayed poll and reference
   had a connection of its own, at both ends, and a process here may open 20,000 files. Nodes now share one HTTP/2
   connection, and say when they run out. Pings shared it at first, and live nodes were given up on full links.
3. **The write buffer** of 1 GiB was full with 8,000 tablets a node, and one write in ten was hedged on a link that was
   already full. They are now 2 GiB and one in 25. The two weren't measured apart.
4. **The test network.** Each VM's traffic passes one thread, which is full at about 330 MB/s in and out, or 80,000 packets
   a second. Six machines carried the uploads alone (0.95 GB/s), five didn't (0.66 to 0.79), and with downloads six
   carried half. **So six nodes with one lost is not shown.** The nodes used 19 to 25 cores in all for 0.9 GB/s.
5. **Handshakes.** With clients that run a tablet's own sync and download too, ten nodes logged 500 to 650 MB/s. Each accepted
   900 connections a second, where cuts explain 220: a tablet's probe of a late node dropped all its connections. Its
   guess of the link's speed also rose too slowly. Both were mended in the tablet, after the last run across machines.
6. **Held polls** were all woken by each commit of held captures, twice a second. They now wake only for a new version.

Still open: glibc's allocator is a quarter of a node's time under TLS. With mimalloc preloaded on five of ten machines, those
used 2.3 cores and the others 2.8. And a slow machine gets as many tablets and regions as a quick one.

A wrong reading: `top -H` showed the main thread at 100%, and I went looking for a fault in the accept loop. That line is
the whole process's.

## Following the real clients

These were found on one machine. There were not machines enough for a second run at 40,000, so their gain at that size is not measured.

- **Replies to uploads named no features.** So each one made the tablet take the cloud for 0.1.0, and poll every 5 s instead of holding a
  poll. For 40,000 tablets that is 8,000 polls a second, and a poll that waited for its turn was late enough to be probed.
- **A slow store looked like a lost node.** Each late confirmation brought a probe with a handshake, and then a copy, just when the cloud was
  slowest. Nodes now [defer](tablet-failover.md#second-round-the-longest-stall-in-a-fleet) such replies.
- **The hot region's downloads all went to its writer:** 100 MB/s on top of its share, on machines that carry 330. A region of over 500 tablets
  now has them spread. Doing so for all regions would make every node cache all 600 MB of packs.
- **A lost node's tablets all went to one neighbour.** After a loss the busiest node now stores 1.02 to 1.06 times the mean; it was 1.13 to 1.26.

## A slow slot

If one write in fifty is 2 to 6 s late *because of its name*, p99 is 5.4 s. No design that waits for one fixed name can reach 3 s there:
an upload's own slot is then over 3 s late for about 1.7% of uploads, however few, late or overlapped the slots are.

| Design | Verdict |
| --- | --- |
| At most two commits a second | Measured on the virtual clock: p50 0.62 s and p99 4.8 s, against 0.44 and 5.4. Not adopted, as a busy node already paces its commits so. |
| Start slot N+1 while N is under way | Not built. The bound above holds, and a reader could no longer take the first missing slot for the end. |
| Confirm from the stored object | Not built. Its name can be hedged, but it has no place in the order. A poll or the feed could then miss a confirmed write, and only a scan of all objects could recover it. |
| Two names for a slot, either of which counts | Rivals could each win one. Settling that is a consensus protocol of our own. |

So this stays a limit of the store. If a write is slow because of the request, its copy mends it, and p99 is 1.1 s.

## Half the fleet, and the allocator

I had decided against mimalloc, since nodes had used half of their cores. Then 20,000 real clients met 24 cores on 12 machines, with Ceph in
memory and one copy. The links offered 476 MB/s. Each run was made once.

| | glibc, 300 regions | mimalloc, 60 regions |
| --- | --- | --- |
| Logged, from 20 to 50 s | 338 to 371 MB/s | 430 to 436 MB/s |
| Cores used | 15 to 17 | 11 to 13 |
| Refusals a second | 180 to 590 | none |

The same work took 0.7 cores on the quickest machine and 1.7 on the slowest, where glibc's allocator was a quarter of the profile. That machine also
wrote the hot region. It shed the requests for marks that were relayed to it, with which every drain starts and resumes, so some of that
region's tablets stalled for minutes. **That weakness remains:** a slow writer still gets its full share, and its whole region waits on it.

The second run also had fewer regions and the fix of relayed replies that were deferred twice, so the gain is not the allocator's alone.

Only a node uses mimalloc. The same binary measures a tablet's heap, which must stay that of the library in an app. The price is memory: after
an import of 300,000 vectors a node kept 720 MB instead of 190, and peaked at 970 instead of 690.

## The steps of an erasure

One region may need its part of an object long after another's is due to be erased, and a paused node may refer to an object at any later time. So objects are grouped by the hour in which they were stored.
When an hour has passed its retention, one node:

1. Lists the hour's objects, and then reads which regions exist.
2. Appends a *fence* to each region's log, after which that log refuses references to the hour.
3. Copies the bytes that each remaining slot refers to into an *attachment* of that slot. Readers use it once the object is gone.
4. Deletes the objects that it listed.
