# An old folder is converted once, and its writes keep their ids

## The problem

A tablet of 0.2.0 may be upgraded offline, with writes in any state. Its ledger knew nine reasons for leaving a write out of an upload, and six kinds of evidence for
writes that it couldn't find. It settled those with inquiries and fences, which format 2 no longer has. The cloud had also logged its writes with no timestamp, or with a restore's floor.

## The choice

The first open turns each ledger into entries of the journal, and rewrites no segment. Every old state comes down to three questions.

| Question | If yes |
| --- | --- |
| May its stream's mark have passed it, though the cloud lacks it? | It gets an id that is derived from its own. An ended add gets the id under which 0.2.0 sent such adds to the feed, so one whose reply was lost isn't sent twice. |
| Is it out of turn, and has its key been written again? | An add gets the time 0, and a delete is dropped. The later write has no timestamp with which to beat it. |
| Was it logged in format 1? | It retires by receipts of format 1, which go by the log's order. |

The receipts that absent writes had missed aren't converted. A segment that returns has all receipts read again, as any other does.

## How each old write is sent

An old write keeps its region, and its time is its number in its log. That time isn't final until a survey shows that the cloud has the write, so it may be lifted.

| An old write | Is sent |
| --- | --- |
| that is pending | under its own id. If it is a delete, a twin goes to the other write regions. |
| that uploads had stepped over | under an id that is derived from its own, since its stream's mark has passed it |
| whose segment is missing | in the same way, once the segment is back. Meanwhile answers are incomplete, and each stretch of such writes counts as one pending write. |
| that is out of turn, and whose key has been written again | to the feed alone if it is an add, and not at all if it is a delete or was retried |
| that 0.1.0 or c35b7ec had given up, and whose bytes are still in the log | if it is above its stream's mark. One that was given up in the week before is also sent if the mark has passed it since, so it may arrive twice. |

A write that was logged in format 1 retires by the receipts of format 1, which the cloud goes on making for that device.

A capture that the app added again while its segment was missing reaches the feed once, unless one copy is sent after the upgrade while the other is still missing.

## What the first version got wrong

A throwaway script drove the real binary of 0.2.0 through random adds, deletes, retries, moves, kills and missing files. It upgraded the tablet at a random step, and went on.

- **A returning write was lifted above a later one.** An old write isn't final, so that it can be lifted over a restore's floor. One whose segment came back after a new delete of its key
  had been sent was lifted over that delete, and revived the record. That broke 4 of 200 histories. Such a write is now final as soon as it returns.
- **An unsent delete didn't follow a move.** 0.2.0 repeated a delete in the other write regions only when it sent it. A twin that was made at the conversion would end a correction
  whose reply had been lost. So the twin is made at the first survey, and only if the cloud lacks the delete.
- **Old reports of damage outlived it.** 0.2.0 withdrew the report of a missing file when that came back. They are no longer carried over, and the open finds whatever is still wrong.

## What is left

In 900 such histories nothing was lost, revived or wrongly searched. In 14, a capture reached the feed twice. Each had an add that the app repeated while its segment was missing.
0.2.0 alone doubles 5 of those too. One more is mended by giving the retry the first add's id. The other 8 have two missing segments as well as the retry and the upgrade.

Inquiries are gone, so a write that 0.1.0 or c35b7ec dropped over a week before the upgrade is sent only if it is above its stream's mark.
