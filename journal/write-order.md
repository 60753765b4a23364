# A write's place in the order is fixed once

## The problem

In 0.2.0 a write took effect wherever and whenever it arrived. So a tablet had to prove that each late or repeated write was harmless, with fences, gaps,
overtaken adds, first names, inquiries, stand-ins and deletes that followed a move. The device's code grew from 6,200 to 12,200 lines, the README had 17 rows on it,
and many fixes brought new bugs.

## The choice

A write has one id and one timestamp. A region keeps the set of ids that it has, and the highest timestamp wins. Any write may then be sent at any time, and an
unreadable write is simply unsent. Times come from a hybrid logical clock on the tablet, so an upload still takes one commit. A sequencer in the cloud needs two
commits for an online upload, and can lose its order in a restore.

The weakness of a tablet's clock is a wrong calendar. A tablet that was re-imaged or restored has forgotten its highest time, and after a flat battery its calendar is
behind as well. Its deletes would then lose to its own earlier captures, which 0.2.0 got right.

## What was tried for a wrong calendar

An executable model played random histories of one device: three regions, cut and repeated requests, moves, missing files, old disks, clones, rollbacks and restores. A history
fails if two writes to one id take effect against the order of real time. "Wrong" has a wrong calendar at 40% of opens and restores. Each figure is of the same 20,000 seeds.

| Design | Right calendars | Wrong calendars |
| --- | ---: | ---: |
| The hybrid clock alone | 3 | 1,617 |
| Lift every write that was never sent above the cloud's highest time | 303 | not run |
| Also: a new history, a lost journal or a missing entry makes earlier writes final | 77 | 838 |
| Also: lift only past the device's own writes, and lower a found add under its key's later write | **28** | **620** |
| That, without announcing unsent writes | 56 | 634 |
| That, without a new history making writes final | 55 | 598 |
| That, without lifting | 3 | 1,355 |
| That, with no calendar at all | 1,047 | not run |

On 10,000 other seeds the hybrid clock alone failed 692 times under wrong calendars. Of those, 168 needed only an old disk or a new image beside the calendar, and 146 only a missing file.
The chosen design failed 292 of them. On 20,000 such seeds, one failure needed only an old disk, which the status reported, and none only an image or a missing file.

- **The first guess made things worse.** It lifted any write that the cloud had not heard of. But a store that has gone back has forgotten what it heard, and its floor is above everything,
  so an old copy of a folder lifted an add above the delete that had followed it.
- **Giving a found add the time 0,** so that it only joins the feed, failed 350 histories with right calendars: it no longer replaced an older record. Lowering it by the least that keeps the order doesn't.
- **A time in the token** is needless once writes are lifted, so tokens keep their format.

Lifting costs 25 more failures in 20,000 under right calendars. All but one of the 28 need a clone, a lost journal or three faults. A flat battery on a re-imaged
tablet is far likelier than any of those.

## What is left

- Nine in ten failures of two faults under wrong calendars, and nearly all the silent ones, are a wrong calendar beside `restore --accept-loss`. A capture that is sent again may then undo what the
  back office has written since. In 0.2.0 it always did, with right calendars too.
- Two clones with a wrong calendar may be ordered wrongly. The loser's status says so once it has synced.

## The upgrade

The model's tablet was also run as 0.2.0, and converted at a random step.

| Conversion | Failures in 20,000 | Of the first 200, those with no fault |
| --- | ---: | ---: |
| An old add whose key has a later write goes only to the feed | 1,350 | 122 |
| Every old write has its number as its time. Only one that was stepped over or absent goes to the feed alone | 363 | 0 |

The first rule let an earlier add show between the uploads of two later writes. An old write counts as final only once the cloud shows it, since a restore may have lost what the old ledger
calls confirmed. Most of the failures that remain are 0.2.0's own resending after a lossy restore.

## The rules for lifting, and the limits

A write id is a random name, which the source calls a *stream*, and a number in that stream.

Lifts have since given way to [dates](dating-opens.md), and remain for the unsent writes of earlier releases:

1. If such a write isn't above the highest time that a survey shows, and a calendar is in doubt, all unsent writes are lifted above it, in order.
   There is doubt at a folder's first survey, if its calendar is over a minute behind, if the highest time is as far ahead, or if the write is dated before 2025.
2. Each upload *announces* the last write of each stream, which makes the times up to that write *final*. The cloud logs that, so an older copy of the folder can't lift an add above the delete that followed it.
3. The writes of an earlier open that had announced any are final. That open may still be writing in another copy of the folder.

| Limit | Past it |
| --- | --- |
| An upload's head has 256 questions, announcements and witnesses, and its frames have 256 streams | 400 |
| A time is at most 2⁶², or 2⁴⁰ above the device's highest | The write is refused, so a stolen tablet leaves its successor room. |
| A stream's logged writes form at most 16,384 separate ranges in a region | A write that would make another range is refused. |
| A device has 2²⁰ streams and ranges in a region for each token that it has had. Past 2¹⁶ it may start one every 5 s. | 429 |

A refused write is never logged, so a lost reply can't make it look confirmed.
