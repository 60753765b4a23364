# Naming a capture, and looking it up

## The problem

A promotion named an id and a place in the feed. Once captures could arrive out of order, two jobs that meant different captures sent the same request. Each rule that we tried mended one of
[two](bugs/commands-cannot-promote-a-followed-capture.md) [bugs](bugs/promotion-of-an-overtaken-capture.md) and caused the other. A job also had no way to learn that a capture had been deleted after it was read.

## An order for each capture

| Option | Verdict |
| --- | --- |
| A cursor for each capture | It names a capture, but doesn't say which of two wins, and `import` needs that. |
| The timestamp alone | It was the plan, but it is not unique. The cloud times the writes of 0.2.0's tablets, and gives a capture and its replacement the same time. |
| **The timestamp, with its ties broken as the log breaks them** | Chosen. Nothing new is stored. |

For a tablet's timestamp, the last part is the write's number. For the cloud's, the tie breaker gives way to the place in the feed, below which come the adds that a restore has overtaken.
A hash of the write's id follows, as a place may be another capture's after a restore. Such an order can change in a restore, and the promotion is then skipped, which is safe.

The feed gives orders only for a header, since 0.4.0's commands refuse unknown fields and its nodes refuse unknown parameters. It decodes each frame's writes a second time for them, which was not timed.
Promotion by a cursor stays as it was.

## A lookup, and no feed of deletes

Deletes go up ahead of their adds, can lose to later writes, and can be rolled back. A reader that applied them in the log's order would be wrong. A question about the present needs no order,
and uses the promotion's own search, so the two agree.

The publisher keeps tombstones for good, and could have said `deleted` for longer. But it knows nothing of held captures. A correction that had expired would read as deleted, and a job would cancel real work.
So `deleted` needs a kept write, and one that no expired add can have beaten. Otherwise the answer is `unknown`.

The list of writes is optional, because it must search all of the kept log, where a state ends its search at the newest write. Its limit grows with the count of ids, so that the node can reserve its memory first.
