# An idle tablet in 1 MB a day

## Problem

Polling every 5 s cost 8 MB a day, and a delete took 5 s. The targets are 1 MB, with every header counted, and 2 s. Common balancers
close a connection that is idle for 60 s.

## Options

A poll and its reply take about 880 bytes with HTTP/1.1, TLS and TCP. The first three rows are arithmetic.

| Design | A day | Verdict |
| --- | --- | --- |
| Hold each poll for 55 s | 1.4 MB | This was the plan, until we counted. |
| The same, with a short token and every spare header dropped | 1.05 MB | Still a miss. |
| The same over HTTP/2 | 0.85 MB | The token and the path are never indexed. It needs every proxy's help, and brings back the dead connection that every retry shares. |
| Hold for 10 minutes, with a zero byte every 50 s (chosen) | see [benchmarks](../docs/benchmarks.md) | It also makes a twelfth of the polls. |

The HTTP client's own TCP keep-alive, on by default every 15 s, would have cost 0.6 MB a day by itself. It is off.

A proxy that buffers replies hides the zero bytes. So a hold that fails after 12 to 100 s is taken to have met a proxy's limit, and for an
hour the tablet asks for the longest of 50, 25 and 10 s that is below it. That misses the 1 MB, and keeps the 2 s.

## Keeping it out of the way

Downloads take turns under one lock, and a held poll must not hold that. So it waits outside, and its reply is used only if the region and
the assignment are as they were when it was sent. Otherwise an ordinary poll follows. A failed hold is never reported, as that poll will
say what is wrong. After a cut, the hold is [resumed](fewer-reads-for-a-fleet.md) instead.

Holding makes a busy region dearer than polling did: each change is a step and a commit. A token bucket follows 30 changes at once, and
then one every 5 s.

## A cut is not a proxy

With real sockets, 2,000 idle clients in 300 regions cost $142 a month in requests, where the virtual clock said $35. I blamed the busy machine,
but the nodes' counters showed 40 polls a second. A single cut between 12 and 100 s into a hold had been taken for a proxy's limit, and
that tablet then held its polls for as little as 10 s, for an hour. Now two holds must fail after the same time.

## Noticing a lost node

With a zero every 50 s, a silently lost node kept deletes from its idle tablets for 55 s. The target became 15 s within 2 MB a day. A zero costs 167 bytes with IPv6 and its acknowledgement, so one every 10 s
makes 1.61 MB in all, and leaves 2.5 s for its delay and 2.5 s for the next poll and its pack.

- **The tablet asks for the interval.** Tablets of 0.4.0 would pay for zeros that they don't watch, and a tablet with several regions holds a poll for each.
- **It expects them until one wait has failed.** A buffering proxy and a node of 0.4.0 are as silent as a lost node. Waiting for proof first would have left each first hold unwatched. A zero that comes on time restores the watch.
- **Ten seconds for each region was too dear.** Three regions took 2.01 MB, as the polls themselves cost 0.17 MB each.

The zeros took a gateway that refuses only uploads past its 10 MB a day. Each of its refusals had also ended the held poll, which a gateway's answer no longer does.
