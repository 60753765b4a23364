# A full network

## Problem

The [first run of 40,000 clients](whole-fleet.md#on-thirty-machines) filled its machines' links, and the cloud made that far worse. Its logs showed four causes.

1. A node shed load only when it lacked processor time or memory. So it let every tablet in, and told none to stop probing.
2. Relayed requests share a connection, which lost packets hold up for seconds, while small pings get through on another. That is just how a stuck writer looks.
   So each node took the others for stuck, and all raced as writers.
3. A survey's call to the writer was missing from the list of calls that share a connection. Each one under way took a connection and a handshake of its own, outside the count of
   tablets' connections. At up to 1,700 requests a second, of about a second each, that is more than the 1,024 files that a node keeps.
4. A tablet that one node had refused tried the next within 4 s, at the cost of a handshake, even if the refusal said that all were busy.

## How a node can tell

| Sign | Verdict |
| --- | --- |
| The kernel's count of retransmissions | Tablets' radio links lose packets all day. Not built. |
| The interface's count of drops | It misses a switch or a hypervisor that drops, and is particular to Linux. Not built. |
| Slow calls of the store | A slow store looks alike, and has its own remedy. Not built. |
| **Delayed messages to most other nodes** | Chosen. Pings already go twice a second, and a lost packet delays one by 200 ms or more. |

A message is delayed if it is a ping that took 200 ms longer than usual, or a relayed request that has been on its way for a second. A link is full if, in the last 5 s, messages to
more than half of the other nodes were delayed, and not all at one moment. By arithmetic that takes a loss of about 4% of the packets each way.
Unanswered pings don't count, nor do those to or from a starved node. So a dead, stuck or slow node makes no other's link seem full, and loses its regions as soon as before.

A node whose link is full gives a writer 15 s instead of 3.5 s, and turns away polls and new drains. Drains under way go on, and each cut ends one, so the load falls until the link has room.
The node doesn't stand aside, since all of its tablets would then fill the others' links.

**Limits.** One of two nodes [asks the store](bugs/two-nodes-missed-a-full-link.md) whose link is full, and a lone node [does none of this](bugs/lone-node-on-a-full-link.md). If two of three nodes are stuck at once, the third waits 15 s for them.
Machines whose hosts keep them waiting delay pings too, and may be taken for a full link. That [probably happened](whole-fleet.md#on-sixty-machines) in the one large run since.

## Result

Four nodes, the stand-in for S3 and 800 light clients with 600 captures each shared one loopback, in a network namespace. A token bucket (`tc qdisc ... tbf overhead 30000`, with a queue of 150 packets)
held it to 12,000 packets a second, which is well under what they ask. The machine was busy, and the drivers' timers ran 0.2 to 0.6 s late at p99. The changes were not measured apart.

| | No limit | Before | After |
| --- | ---: | ---: | ---: |
| Confirmed at the peak, of the links | 83% | 25%, 23% | 49% |
| Confirmation, p99 | 1.7 s | 28 s, 36 s | 8.3 s |
| Drained, p50 | 43 s | 115 s, 101 s | 56 s |
| Drained, p99 | 48 s | 131 s, 118 s | 89 s |
| Packets dropped | 0 | 272,000, 406,000 | 125,000 |
| Writers given up | 0 | 1, 8 | 0 |
