# What an upload costs a node

## Problem

After [gathering](gathering-uploads.md), a node still spent 40 processor seconds on a GB, which is 1 ms for an upload of 25 KB. The target is 20 s.
The store took 3,400 `GET`s a second from the whole fleet, where the [model](sharing-the-stores-reads.md) had said 1,460.

Five sixths of the time was outside the kernel, and no function had over 5%. So we counted the events of one upload.

| For each upload | Before | Now |
| --- | --- | --- |
| Calls between nodes, with six nodes | 0.83 | 0.08, all for the crowded region |
| Tasks that it passes through | 3, one of them new | 2 |
| Times that its bytes change tasks, by the code | about 10 | about 5 |
| Tasks that a heartbeat wakes | 2 | 1 |
| Wake-ups of its device's held poll, a second | 1, or 4 more if it is relayed | 0, or 1 |
| Whole decodings of a frame | 2 | 1 |
| `GET`s for each commit, by the code | 3, and up to 5 more to read it back | 3 |

## What changed

The shares are of a node's profile before the changes. That run was overloaded, so its uploads were short. **No change was timed alone,** as a build took ten minutes.

| Change | The share that it addresses |
| --- | --- |
| **A region's devices upload to its writer,** unless it has over 500. | 16%: HTTP/2 at both ends |
| **One task takes in all of a stream's uploads,** and the connection makes the heartbeats. The server reads 16 KB at a time, and timers are put off instead of being made anew. | 6% in the reply's task, and part of the 7% of reads |
| **One held poll checks the node's fitness for all.** Each used to wake through ten layers of the router every second. | Part of the 9% of polls and routing |
| **A writer remembers the slots that hold nothing but held captures:** their version, and their ids' fingerprints. The index of ids and the publisher had read each one back. | 3%, and half of the `GET`s |
| A frame's writes are counted without decoding them. | 2%, of which most remains, as it is the first touch of the bytes |
| A task asks an atomic flag whether its node is killed, instead of taking two shared locks at each step. | Under 1% |
| A stream's head is copied out of its connection's buffer, an upload gets its buffer only once it arrives, and downloads are sliced instead of copied. | About 50 KB a client, by the code |

Beside a node of 0.4.0, devices are placed by their own names as before. Otherwise the two would send a tablet back and forth.

## Measurements

These are single runs of `cellsync fleet load --bucket --burst-bytes 1400`, of builds with frame pointers and without link-time optimisation.
**The Xeon VM had three to five times as many runnable threads as cores.** SHA-256 took 0.9 s for a GB there. The checker passed in each run.

| Run | | Of the links | Seconds a GB | `GET`s a second | Confirmation, p99 | Busiest node over the mean |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 5,000 clients, 12 regions, 2 nodes, with downloads | Before | 44% | 47.1 | 958 | 1.8 s | 1.12 |
| | After | 84% | **21.4** | 445 | 1.4 s | 1.40 |
| 1,600 clients, 12 regions, 4 nodes, one lost | Before | 89% | 44.8 | 1,077 | 3.0 s | 1.05 |
| | After | 90% | 32.8 | 848 | 0.8 s | 1.42 |
| 3,000 clients, 100 regions, 2 nodes | After | 93% | 23.3 | **607** | 1.2 s | 1.13 |
| 6,000 clients, 9 regions, 1 node of 8 workers, with downloads | After | 77% | 22.8 | 367 | 2.2 s | |

The first run's old build was short of seats, which raises its cost. The second has few clients for each node's 50 commits a second, and its build lacks the copied head and the sliced downloads.
Its longest stall around the loss was 4.6 s before, and 4.2 s after. The third has the whole fleet's 50 regions for each node, so 300 regions should take about 1,800 `GET`s.

**The cost is balance.** Hashing gives the busiest of five nodes about 1.13 times the mean of 300 regions, and far more of a dozen. That is so for its sockets too.
Placing regions by load would mend it, but nodes that count devices at different moments would disagree about writers.

## Where the time is now

| Of 22 s a GB, with downloads | Share |
| --- | ---: |
| Reading sockets, TLS and HTTP | 14% |
| Writing heartbeats, answers and downloads | 17% |
| Checking frames | 10% |
| SHA-256 for the store, and BLAKE3 | 6% |
| Tokens, witnesses and replies | 8% |
| Commits, and the store's other calls | 9% |
| Handshakes after cuts | 7% |
| Polls and routing | 5% |
| The runtime, and what has under 1% each | 24% |

The limit is the bare server's 6 s, plus about 2 for checks and hashes, 1.5 for handshakes and 2 for downloads, so we are at about twice that. What stands in the way is spread thin:
each wake-up finds its connection's state cold, and an upload still has two for its bytes, one or two for its token, one for its object, one for its commit and two for heartbeats.
Only longer uploads would remove many at once, and those lengthen the stall at a lost node.

## Memory: the target is missed

A count of live allocations gave 135 KB for a client that uploads and downloads, before the head was copied and downloads were sliced. The heap grows by far more than that.

| One node, with downloads | The heap's growth for a client |
| --- | ---: |
| 2,500 clients, 24 workers | 189 KB |
| 2,500 clients, 4 workers | 125 KB |
| 6,000 clients, 8 workers, overloaded at its start | 228 KB |
| The same, without huge pages | 255 KB |

Smaller runs on several nodes gave 285 to 420 KB, as about 400 MB of each node's heap doesn't depend on its clients. The rest seems to be the allocator's, whose workers each have partly used pages of each size, and the longer uploads of a busy node. Each connection also has a read buffer of 16 KiB in place of 8, probably because the server passes on the bytes that told it the version of HTTP as a read of their own.

## Tried, or weighed and left

- **Fewer workers.** We guessed that 24 workers for two cores' work kept the caches cold. Four took 22.3 s a GB, against 22.8 for 24 that also counted their allocations.
- **No huge pages.** We guessed that they were the heap's slack. It didn't shrink, and a GB took 28 s.
- **One read of the socket for a whole upload,** where TLS makes seven. It would save 3% at most, and adds a copy.
- **No SHA-256 of objects.** It would save 4%, but a bucket with Object Lock needs a checksum, and not every store takes another.
- **Keeping whole slots in memory** in place of their summaries. A minute's worth is megabytes for each region.
