# Promoting, acknowledging and deleting in a region's log

## Promotion

The manual's job read the feed and upserted some captures. If the tablet had deleted one meanwhile, it came back.
A promotion has to know the last write to each id, at the very point where it is logged. A region keeps 20M captures.

| How to find an id | Verdict |
| --- | --- |
| Keep the live ids in the log's state | Checkpoints of hundreds of megabytes. |
| Scan the feed | 27 GB for an unknown id. |
| A tree of held ids in the publisher | Work for every capture of a shift change, though few are ever promoted. |
| A chain of each device's slots | Thousands of reads, one after another. |
| **Segments of fingerprints, derived from the log and searched from the end** | Six bytes a capture. An unknown id reads them all: 120 MB for a full region. |

These were weighed on paper. Reading segments in pages would help a call with one old id, but not one with a thousand.

| How to avoid the race | Verdict |
| --- | --- |
| Let the publisher decide | The answer would wait for publishing, and it would need the index too. |
| Refuse if the version has moved since the search | Never ends in a region that is written steadily. |
| **Check the slots since the search inside the commit** | The commit counts only if it wins the next slot. It is logged as an ordinary change, so it needs no new format. |

## Acknowledging

0.1.0 moved a bookmark whenever an admin key read the feed, so a dashboard could make held captures erasable. Honouring
the bookmarks that it left would carry that loss over. They are ignored, and captures stay until the first acknowledgement.

## Deleting a region

My first design removed the name from the control log and numbered its incarnations. That is a protocol over two logs, in
which a paused deleter can remove a name that is in use again. Instead the deletion is one entry of the region's own log,
which then goes on. Versions, marks and cursors need no new rule, and ordinary retention erases the records. The cost is
that a deleted name keeps a few small objects, and its share of upkeep, for good.

## The switch to format 2

An object that says "format 2" would be one more read for each request, and 0.1.0 wouldn't look at it. Every node reads
the control log for every request, and 0.1.0 refuses a slot in another format. So one empty slot is both the switch and
the fence. Heartbeats only decide whether to refuse the call that would make the switch.
