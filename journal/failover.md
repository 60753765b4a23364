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
   counts as a heartbeat. Only a refused connection is believed at once. On loopback Ceph, the longest write
   over 20 regions then took 0.11 to 0.14 s after a kill, and 2.6 to 3.1 s after a pause (three runs each).
   With 40,000 clients each node failed over once, for the one node that was destroyed.

Heartbeats are counted in the observer's own successful beats, so a store that stalls for everyone
kills nobody. A node that was never seen to beat gets no requests: a test cloud on a copy of the
production store would otherwise forward its writes to production, with keys that work there.

## What heartbeats cost

Each node wrote its heartbeat and listed the others' twice a second, and S3 charges for a `LIST` as for a `PUT`. On a
virtual clock, 12 idle nodes with 300 regions cost $670 a month. (The earlier $900 was extrapolated from three real ones.)

- **Beat less often.** Failover would slow by as much.
- **Beat quickly only while the cloud is in use.** A real one always is.
- **Pings alone.** They can't tell a node that has lost the store from a store that has stalled for all, and full links
  had already made pings kill live nodes.
- **Pings while all is well, and the store when in doubt** (chosen). A node answers that it is steady unless its own calls
  of the store have had no answer for 250 ms. Any other answer, or none for a second, puts the old rules back in force.

That gave $34, nearly all from upkeep, which read each region's two logs several times a minute. With one read it is $19.
A lost writer is replaced within 3.5 s on that clock, at any of 16 moments. Three real nodes on loopback Ceph, on a busy
32-core EPYC VM, made 110 `PUT`s and `LIST`s in ten idle seconds before, and 0 to 3 after. With the writer paused, a write
took 3.4, 2.6 and 3.1 s before, and 3.1, 3.1 and 3.6 s after. Across machines the longest such wait was 3.6 s. The pings have not run over full links.

A copy of a store has its cluster's cards, keys and all, so an answer to a ping can't prove a node. A newcomer's ping
asks the others to beat in the store, and only that proves them.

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
| Halve after 5 s | 13,232 (5) | 12,944 (4) | 11,184 (0) | 11,120 (0) |

With the cap alone, commits outgrew the store's own deadline and failed whole. Halving after any wait
of 5 s looked best (554906e), and **was wrong on a real cluster.** With 40,000 clients some confirmation
is always slow, from the busiest region or a full link, so every node kept halving: 213 MB/s and
354,000 refusals, where the cap alone had taken 550 to 780 MB/s. The test has too few regions to show that.

Now the limit halves only when most of a round's confirmations are slow, and doubles while most are
quick (75efdb2). That alone failed the test, and ten variants of the rule didn't mend it. Most of the
loss was elsewhere: slow commits were still being repeated, on the guess that a busy store gives each
16 KB/s. With that guess at 1 KB/s, the four loads log 13,584, 15,296, 11,904 and 9,056, and 200 tablets
log 12,976. So about four fifths of the best rate is kept at five times the load, but only three
fifths at eleven times, probably because the first burst is let in before any confirmation is slow.

The first try at cutting confirmed *nothing* at ten times the load. Uploads were let in holding no
bytes, so hundreds passed whenever there was room for one, and a tablet that only asked for its marks
was refused with the rest. An upload now reserves its memory as it begins, and a query is always let in.

## Short of processor time

A virtual clock can't show a node that is short of processor time. A real one, held to a fifth of a core,
logged 17.6 MB/s from 700 light clients and 2.6 to 2.8 MB/s from 3,500. Most answers were 503, "can't reach
the object store", though the store was idle. Checking the captures was 2% of the profile.

- **The shared read was a convoy.** Its callers passed one lock from each to the next, a trip through the
  scheduler each, and every poll and chunk starts with such a read. Once a trip takes 10 ms, a few hundred
  pass a second. They are now woken all at once.
- **The budget was the wrong tool.** It limits bytes of uploads, and can't go below 640 tablets' worth. But
  those that it refuses go on polling, and come back within 4 s with a body that must be read past.

So a node now measures how late its tasks run, and turns away the cheapest things to lose: polls, and the query
that starts a drain. Each gets its own time to come back. With both changes, 3,500 clients got 18.7 to 19.8 MB/s;
they weren't measured apart. The cost is that a node near its limit puts off some polls that it could have
answered: 8% at 700 clients.

With one queue of return times, 4,500 clients got 21.4, 16.1 and 12.0 MB/s, the last while other work took the cores.
Whenever uploads were refused too, their tablets went to the back of a minute's queue, and the node stood idle.
With a queue of their own it was 18.8 to 20.4 in five runs, against 21.5 at best with no overload. At ten
times the capacity it was 15.1.

Those runs shed at 25 and 100 ms, **which was too eager.** Beside a retrain, a node turned away 1,600 of 2,000
tablets that it could have served, and their drain took 44 s instead of 19. At 100 and 300 ms it refuses none
there. Its best rises to 24.7 MB/s, and 5,000 clients get 19.8 to 21.2, since more of the first rush gets in.
Interrupting only every second upload was meant to soften the dip that follows. It gave 18.2 to 19.1, and was dropped.

## Memory

A node with 1,000 tablets held 48 MB of frames in an 810 MB process. We suspected malloc's arenas,
but limiting them to two gave 760 MB. It was the futures: each waiting request carried room for every
store call that it might make, 90 KB a copy. Boxing the calls brought the process to 370 MB.

Downloads had no budget at all. A reply of 2 MB stays in memory for the 80 s that a slow link needs, so a node's
3,300 tablets could hold 6.6 GB, and their sockets as much again. Streaming a reply from a scratch file would
refuse nobody, but writes it once for each tablet. Instead equal downloads share one copy under a budget,
which suits a shift change: the large packs are the shared ones.
