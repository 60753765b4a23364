# A late node gives up a share of its regions

## The problem

In [the full run of 0.5.0](where-the-fleets-time-goes.md), one node's host withheld 39% of its time. It kept its share of the regions and tablets, took seats back, and its tablets waited for appointments.
A node stood aside only if it was 200 ms late with hardly a tablet, so a loaded one never did.

## The design

Each node has a *weight*, and regions go by weighted rendezvous hashing. Equal weights give the old order, which tablets use to guess their writer. A change moves only regions from or to that node, and tablets of 0.5.0 follow the hints that they know. [The manual](../docs/capacity.md#a-slow-node) has the rules.

| Option | Verdict |
| --- | --- |
| Move uploaders, and keep the regions | In an earlier trial the node stayed late with 89% of them gone, as it still wrote their regions. |
| A region passes over a node if its hash is below that node's number | The same trial cut the longest stall from 12 s to 2.5. But once all nodes pass over a region it jumps back to the first. Weights count only against each other. Judged on paper. |
| Have every change of weight put all regions in doubt | Every node would read the store for its held polls for 5 s after each. A node doubts only the regions that an earlier weight would place elsewhere. Judged on paper. |
| Give up regions at 40 ms whatever the load | An idle node on a shared machine would move regions for nothing. With few tablets it takes 200 ms, as standing aside did. |
| Give them up for a lack of seats too | Built, and dropped. A node whose link is full gave its one region to a node with the same link, against the test of that rule. |
| Take them back by how busy the processors are | It would need no trials, but no virtual clock could test it. Not built. |

## What was measured

`tools/benchmarks/slow-node.sh` puts three busy loops on the core of one of three nodes. These are single runs without link-time optimization, on a machine with a load average of about 100, whose host withheld a third to a half of its time.
The run had priority on its cores. The checker passed in each. **They show the stalls' causes, and can't show the share of the links,** since the other nodes and the driver were short of time too.

| From 40 s after the node slows | Clients | The driver's timers, p99 | Of the links | Longest stall | Refusals | Longest stall before |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 0.5.0 | 2,000 | 17 ms | 89% | 10.2 s | 414 | 11.4 s |
| Weights alone | 2,000 | 49 ms | 84% | 13.7 s | 625 | 19.3 s |
| And writes follow their region, and no seat is taken back for 10 s | 1,500 | 130 ms | 88% | 5.0 s | 88 | 8.5 s |

The last two changes were not measured apart, and the rows differ in their load. In the second, the other two nodes had no room: one used a whole core.

## Wrong guesses

- **That a region's move costs a few lost races.** The longest stalls, of 19 s, were 17 s of waiting for one confirmation. By the code, a commit that is under way at the slow node needs longer for an attempt than the heir leaves between its own, so it loses all 32.
  Now a write that still waits after half a second goes to the heir, and a commit drops the writes whose callers have gone.
- **That a refusal is a quick way to move a tablet.** It rests for up to 5.5 s before it tries another node, and then needs a handshake, which makes stalls of 8 to 13 s. So a node that begins to give up regions takes no seat back for 10 s, as after the loss of another.
- **That it is enough to be slow to return to the weight that proved too much.** In a model with a queue, the node relapsed 12 s later at a weight just below that. Now any rise past the last weight that it carried waits.
- **That doubling the wait is enough.** That left three relapses in the first two minutes. Waits of 10, 40, 160 and 320 s leave two.

## What makes up a stall of 30 s

With 1,000 clients, one node slow and another frozen, the last was overloaded for about 20 s, and the longest stall was 30.6 s. The report now divides the longest stalls:

| Seconds | Handshake | Sending | Confirmation | Seat | Backoff |
| --- | ---: | ---: | ---: | ---: | ---: |
| The longest | 0 | 5 | 5 | 21 | 0 |
| The mean of the 100 longest, of 19.3 s | 8.0 | 1.9 | 1.7 | 6.0 | 1.9 |

- **The longest is an appointment** that outlasts the shortage. Weights keep a slow node from giving those, as long as others have room.
- **The handshakes are probably with the lost node.** By the code, a refused tablet went to its next URL even if it had just left that for its silence. It now prefers one that has not failed. That can't help with three nodes, and was not measured alone.
- **A late node doubted a lost writer's silence** until its heartbeat ran out, or for 15 s. Now it leaves that after 2.5 s too, if half of the others answer it promptly.

[The full run](the-fleet-with-a-slow-node.md) shows what all this does among 13 nodes, and where it falls short.
