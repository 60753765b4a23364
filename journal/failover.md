# Telling a dead node from a slow one, and what to do with too much work

## Problem

A lost writer's regions must take writes within 5 s. But racing writers waste most of what they
store, so taking a region from a node that is only busy makes things worse. The cluster figures here
are from `cellsync fleet` on separate machines with Ceph.

## When to give up on a writer

1. **A deadline on the forwarded request.** Rejected on paper: any deadline under 5 s is passed by a
   healthy writer whose store is slow.
2. **Wait while it beats and answers a ping within 1.5 s** (until 36a26f7). Without load, the longest
   gaps were under 1 s for a kill, 2.1 s for a pause and 2.0 to 3.4 s for a partition. We had guessed
   that a busy node would still answer a ping. With 40,000 clients the links between machines filled
   up, and pings queued with everything else: 973 failovers of live nodes, 671 of them by one node
   whose own link was full. 10,000 of 58,000 commits lost their race, and 78 GB was written to keep 55.
3. **Wait while it shows any sign of life** (chosen). Any answer to any request counts, and a success
   counts as a heartbeat. Only a refused connection is believed at once. A pause now costs about 3 s.

Heartbeats are counted in the observer's own successful beats, so a store that stalls for everyone
kills nobody. A node that was never seen to beat gets no requests: a test cloud on a copy of the
production store would otherwise forward its writes to production, with keys that work there.

## The stall after a partition healed

Regions stalled for 11 to 12 s *after* a 14 s partition. The node's heartbeat got through on a new
connection and it took its regions back, while one commit sat in TCP's back-off.

The first fix (5f19c0e) sent a call again once a later one had overtaken it by 2 s, plus 1 s for each
2 MB. That was wrong for a store that is merely saturated: heartbeats overtake every large write, each
is sent twice, and the load doubles. Now a long call is repeated only when an outage ends, which shows
as 2 s with no quick answer followed by one.

## Overload

The first design had only a cap on buffered bytes, shared fairly between regions. A test on simulated
time offers more than a slow store takes (`tests/node/overload.rs`). Captures logged in 120 s, with
the timeouts that tablets saw in the second minute:

| Tablets (about 45 saturate it) | 40 | 100 | 250 | 500 |
| --- | --- | --- | --- | --- |
| Cap alone | 13,984 (0) | 13,104 (201) | 9,584 (456) | 7,760 (317) |
| Cut to 2/3 of what is held after a wait of 3 s | 12,560 (0) | 11,392 (0) | 11,616 (13) | 11,920 (12) |
| Cut by a fifth after 5 s | 13,984 (0) | 13,456 (182) | 9,840 (98) | 7,728 (58) |
| **Halve after 5 s** | 13,232 (5) | 12,944 (4) | 11,184 (0) | 11,120 (0) |

With the cap alone, commits outgrew the store's own deadline and failed whole. Halving costs 5% at
full load, and keeps 80% of the best rate at five and at ten times that.

The first try at cutting confirmed *nothing* at ten times the load. Uploads were let in holding no
bytes, so hundreds passed whenever there was room for one, and a tablet that only asked for its marks
was refused with the rest. An upload now reserves its memory as it begins, and a query is always let in.

## Memory

A node with 1,000 tablets held 48 MB of frames in an 810 MB process. We suspected malloc's arenas,
but limiting them to two gave 760 MB. It was the futures: each waiting request carried room for every
store call that it might make, 90 KB a copy. Boxing the calls brought the process to 370 MB.
