# The log: what a slot holds, and how a node knows that it is at the end

## Problem

Confirming a write must need the log alone, on any node, with no consensus of ours. The store gives
create-if-absent and nothing stronger (a local folder has no compare-and-swap). Slots must also be
deleted, and then a name that is free no longer means the end of the log.

## The floor

Worked through on paper, against a writer that pauses for longer than the retention.

| Option | Verdict |
| --- | --- |
| A minimum age | Only makes the loss rarer. |
| One floor object, overwritten | A paused collector can lower it. |
| Create-only floors, `LIST` after each create and read | Right, but a `LIST` costs twelve `GET`s at S3, and every poll would pay it. |
| Check that the slot before ours is still there | One `GET`, and it also notices a store that was put back under a running node. But a repeated `PUT` that lands late can bring that very slot back. |
| **Floors numbered 1, 2, 3 and never deleted** | One `GET` of the next name. It costs a 30-byte object for each collection. |

We do the last two together: the floor for safety, and the parent for rolled-back stores. Rereading
the first version showed how they can go wrong together. The floor is read, a collector then deletes
the parent, the parent is found missing, and the writer removes its own committed slot as an orphan.
The floor is now read again after a missing parent.

## Bodies

An entry says what took effect, and the frames follow it in the same object. Nodes that only need
the state read the first 16 KB. The alternative was for each node to store its own bodies and pass
the writer only their names. That would save a hop for each byte, but orphans would then need a fence
of their own, and repeats would be stored. It was not built. With full links that hop matters (see
[failover](failover.md)), so a reply now names the writer, and a tablet that has its URL goes there. A redirect
was ruled out: it would send a token to a URL that the tablet was never given, and break behind a load balancer.
The alternative was [built later](stored-uploads.md), and won.

One `PUT` at a time caps a region. On separate machines a region taking 30 MB/s confirmed in 0.7 s
(p50), and the busiest may need five times that. So a body over 4 MiB goes first as parallel stripes,
named by their slot so that the same floor collects them. **The gain is not shown.** On loopback Ceph,
with 200 clients on one region at about 100 MB/s, p50 was 212, 161 and 141 ms before and 145, 132 and
230 ms after: noise, and most commits were too small to be striped.

## Group commit: the first guess was to have no timer

A commit took whatever was waiting, so a quick store got nearly one commit for each upload and one
read for each poll. That looks ideal on one tablet. For 40,000 it is about 10,000 `PUT`s and 70,000
`GET`s a second. A fixed window would slow every lone write. Instead a node has 50 turns a second for
each, with 100 saved up, and only devices wait for them.

One node on loopback Ceph, `fleet load --clients 1000 --regions 25 --captures 300`, run alternately:

| | Commits | `GET`s | Confirmation p50, p99 | Drain p99 |
| --- | --- | --- | --- | --- |
| No pacing (the parent of b275e6a) | 3,562; 3,764 | 24,183; 25,955 | 93, 261 ms; 73, 133 ms | 17.2 s; 17.0 s |
| Paced | 1,084; 1,085 | 7,627; 7,775 | 260, 526 ms; 281, 543 ms | 18.0 s; 18.0 s |

That is two runs each. A tablet's link idles while it waits, so pacing costs it about 5% of a drain.
We took that, because the unpaced count grows with the fleet and the paced one doesn't.

## Marks

Dropping old streams' marks would double the captures of a tablet restored from a backup. Keeping
all in the state makes every checkpoint grow with every open of every app. A Bloom filter of old
streams can only say "perhaps". So old marks move to one archive for each device, named by the slot
whose state it copies. Rival writers store the same bytes, and a new stream costs one extra `GET`.

## Request ids

A forwarded write can be logged twice: once by the node that gave up waiting, and later by the paused
writer. A window of recent ids isn't enough, as a pause can outlast it. Ordering the window by the
requests' times was rejected, because one node with a clock in the future would fill it for good.
A request instead carries the slot at which it arrived, and is refused once the window has passed that.

## A slow tail

Across machines one write in fifty took over 2 s, and a region waited 5 to 9 s ([fleet-scale](fleet-scale.md)). No
such cluster was at hand, so `tests/node/slow_store.rs` models it on a virtual clock: six stripes a second, and one
write in fifty 2 to 6 s late. The model shows why so few slow writes do so much. Each stall makes the next commit
larger, and a commit of more stripes is likelier to stall.

Nobody knows whether the real delay belonged to the request (a lost packet) or to the name (a busy disk), so both are
modelled. Waits are p50, p99 and worst, over three seeds:

| Design | Slow by request | Slow by name | More bytes |
| --- | --- | --- | --- |
| One copy of each write | 2.4, 11.7, 15.0 s | 2.5, 11.1, 12.1 s | |
| A copy after 3 times the median | 0.7, 3.9, 7.0 s | the same | 2% |
| After 1.5 times | 0.7, 4.2, 5.8 s | the same | 4% |
| After twice, with no copies saved up at the start | 0.7, 3.7, 5.0 s | the same | 2% |
| **After twice** | 0.7, 2.5, 5.5 s | the same | 2% |
| That on the final code, whose draws differ | 0.7, 2.3, 3.7 s | 1.7, 10.3, 12.2 s | 2% |
| That, and after 1.4 s all stripes again under a new nonce (584d557) | 0.7, 2.3, 3.7 s | 0.9, 7.5, 10.5 s | up to 22% |
| The same after 0.7 s | 0.7, 1.8, 2.9 s | 0.8, 8.6, 11.0 s | 11 to 28% |

A copy is safe, as any write could already land twice, and a slot is told from a rival's by its nonce. An earlier rule
for repeats had doubled the load on a full store ([failover](failover.md)). This one compares a write with others of
its size, and allows a copy for one in ten. At five times the load that test confirmed 7,632 with copies and 7,456
without. At eleven times it gave 6,848 without and 7,184 to 7,616 with, but 3,472 for one setting: it is that uneven there.

On loopback Ceph, which has no such tail, the copies change nothing. `fleet load --clients 1000 --regions 10 --captures 200`
confirmed in 204, 207 and 211 ms at the median before, and 197, 164 and 213 after; at p99 in 355 to 419, and 296 to 380.

New names don't reach 5 s either, because the slot's own name can't change, and they load a store that is already the
limit. Starting the next commit's stripes early was not built. It must plan against a state that may lose its race,
and a write would still wait out any stall ahead of it, which alone is up to 6 s here.

## Verifying

`cellsync verify` took 138, 131 and 123 s for 40,000 single writes in 8 regions, on loopback Ceph. Each slot cost a
read of its entry, of the floor and of its body, four slots at a time. Now the floor is read only after a fault, a short
body is checked from the entry's read, and 32 slots of two regions are under way: 25, 27 and 16 s. They ran in turn on a
32-core EPYC VM at a load of 45 to 67. Most of a log's slots are editions or tiny changes, so requests matter, not bytes.

## Settings

Every relayed write had a guard against its late copy, except a region's settings. A writer that was paused could wake
and put `share` back over a later `hold`. A request id in that entry would change the format, so settings are no longer
relayed. They race the writer instead, which costs one lost commit on a rare occasion.

## Held captures that nobody reads

They expired with the log after 30 days, and the manual said so in bold. But a held capture is nowhere else in the cloud, so
a back-office job that was down for a month lost confirmed data on default settings.

| Option | Why not, or why |
| --- | --- |
| Keep held captures for ever | 100 TB a year, nearly all of it read long ago. |
| Copy the unread ones out as their slots expire | Erasure would keep its deadline, but the feed would have two sources. Not built. |
| **Keep the log from the first unread one** | One small object. Erasure waits meanwhile, which can be made up for, as a loss can't. |

The bookmark is a cursor, so its slot's digest shows when it is from another history. A read-only key doesn't move it: a
dashboard's look at the feed is no sign that anyone has kept it.

Reading no longer moves anything: see [promotion](promotion.md#acknowledging).

## How a repeated request takes effect once

A client may send several copies of an admin write, with one `Idempotency-Key`, to different nodes. Only one takes effect:

1. The first copy stores a *claim*, which names the log's last slot at that moment. Later copies find the claim.
2. The request's outcome, even a refusal, is logged in a later slot as its *verdict*.
3. A copy commits only if no slot since the claim has its verdict. It reads up to 16,384 slots to find out.
4. An answer that the log can't give again is added to the claim.

A claim is kept for 8 to 16 days. It may hold records' ids, but no secret.
