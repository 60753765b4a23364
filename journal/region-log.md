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
