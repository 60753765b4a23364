# A full tablet didn't get a held capture back from a rollback that it had no room to hear of

**Found by** the simulator, on seed 403879.

**How it showed.** The back office deletes a held capture, and rolls that back. The tablet hears of the delete, but of the rollback only after a week, and a download fails on its full disk meanwhile. The capture was in the cloud again, but not in that tablet's searches.

**Cause.** A tablet keeps an ended capture's original until it knows that no rollback has undone the end. One whose download had failed gave it up, in the hope that the news needed that room.

**Fix.** That exception is gone. A full tablet keeps those originals until it is in step, as an offline one does. The reserve, and not their room, is what lets deletes in.

| Also weighed, on paper | Why not |
| --- | --- |
| Ask the cloud which of them are held again | The log may have erased an acknowledged capture that a rollback gives back. |
| Have a poll say whether there has been a rollback | A snapshot lists only the rollbacks that changed records, so a region's state would need a new field. |
| Free them if a step has no receipts for the tablet | A tablet that goes on capturing always has some. |

**Tests.** `a_tablet_with_no_room_for_the_news_of_a_rollback_gets_back_its_held_capture`. The simulator no longer excuses this on a tablet that has been full.

**Cost.** A full tablet keeps the originals that the cloud had ended in the week before it was last in step, until it is given room.
