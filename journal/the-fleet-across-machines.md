# The whole fleet across machines, on a store that drops its bytes

## The problem

The main job sends 830 GB. One machine of 32 cores can't compute it in time, and a real store on borrowed machines was [the limit of the last two runs](whole-fleet.md).
The stand-in that drops bytes, and the checker that walks its logs, worked only inside one machine's run. A borrowed machine has at most 8 cores and 32 GB, and its packets pass through a tunnel with one thread.

## The options

| Option | Verdict |
| --- | --- |
| One stand-in that all nodes reach | It would take 0.9 GB/s through one tunnel. Judged on paper. |
| A stand-in for each part's regions | A node has one endpoint, and gathers all regions' uploads into one object. So something must route its calls anyway. |
| A gateway beside each node, and one stand-in | Built first, in 151fc77c. The bytes never leave the node's machine, and one map orders every call. It passed the checker, but its memory didn't fit. |
| That stand-in with a file for its objects | Disk and memory together would barely hold it. Judged on paper. |
| **A gateway beside each node, and the regions spread over stand-ins** | Chosen. Uploads are a few bytes for each client once their frames are dropped, so they go to every stand-in, and each walks its own logs. Only listings across regions need joining. |

**My wrong guess** was that what remains of a run would fit 32 GB. With 720 clients in six regions of 4,200 vectors, the stand-in held 422 MB when they had reconnected, and grew by 59 MB for the next 0.95 GB of uploads.
The slots alone grew by 33 MB. For 300 regions and 830 GB that comes to between 45 and 70 GB.

Each part now judges its own clients against one shared walk, on one machine too. That removed the confirmed captures from what parts hand to each other. Parts meet at the stand-in, since a call to a silently lost node had held one up for minutes.

It was rehearsed as separate processes on one machine: two stand-ins, three nodes with gateways, and four parts, with 600 clients and a node frozen at the peak. They confirmed 91% of the links, and the checker passed.
With no nodes, three gateways took 297 MB/s each, which is nearly all that the trial offers. A client exchanged 18.5 segments a second while it caught up and 12.9 afterwards, or 15.7 and 10.2 with `--burst-bytes 16800`.
That is more for each of six nodes than the 95,000 that a tunnel carried last time.

## What the driver costs

The aim was 12 processor seconds for a GB, with the stand-in. **It is missed.** All figures are from a Xeon VM with a load average of 70 to 160 on 32 cores, and a build without link-time optimization.

| Seconds a GB, driver and stand-in | Before | After |
| --- | --- | --- |
| 2,000 clients that only upload; one run before and three after, at different times | 14.7 and 3.8 | 13.6 to 15.4, and 2.6 to 3.0 |
| 500 such clients, both builds at once | 15.0 and 6.1 | 14.5 and 5.4 |
| The same with `--burst-bytes 16800` | | 14.4 and 5.7 |
| 2,000 that also catch up | 21.1 and 3.8 | not measured |

The changes were not measured apart, and the driver's are within the noise:

- The stand-in compares a frame's vectors with its pool where they are. It used to decode the frame, make it again and encode that.
- A socket polls its timers only when it must wait, and passes a heartbeat on without a copy.
- The sync copies an upload's frames once, where it used to grow a buffer.
- A thread has 500 clients instead of 1,000. On the starved machine, 2,000 clients on two threads twice fell into a storm of connections and confirmed 6 and 19% of the links. Four threads beside them confirmed 82 and 91%.

**What stands in the way** is a flat profile. No function but `memmove` has 4%. The kernel has 25%, the runtime 13%, the allocator 11%, the sync 11%, handshakes 9%, copies 7%, and TLS records 8%. The driver's own code has 4%.
By my count a client wakes about ten times a second, and probably finds its state out of the cache each time. I expected longer bursts to help, and they didn't. What is left would ease the nodes' traffic too: fewer heartbeats, longer uploads, or fewer connections after a cut.

## The light clients' connections

40,000 clients had opened 260,000 connections in ten seconds, so the light transport was suspected. A test now takes it and a tablet's own transport through the same steps, and both open the same connections in each.
With timers on time, a client opens 4.4 in its first ten seconds. Its survey and its poll set off together, and replies then name other nodes for each. So the count is the sync's own.

Three differences remain, from what I know of that library, and none was tested. It hands a waiting request any connection that becomes idle first, and finishes the new one for later. It closes one that has been idle for 90 s. It also keeps one whose short reply was dropped unread.
