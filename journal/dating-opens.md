# Each open is dated once

## The problem

[A lift](write-order.md) guessed at a wrong calendar from the cloud's highest time. Release 0.3.0 lifted every unsent write under that time, so a lost tablet beat its replacement.
[Asking for evidence](bugs/old-writes-lifted.md) then lost corrections that 0.3.0 had kept. Either way one write had two times, its first in a backup and its lifted one in the cloud, and a fast calendar was never corrected.

## The options

An executable model played 20,000 histories of one name's folders for each column. The figures count those in which a write lost to an earlier one. They compare rules, and are no field rates.

| Rule | Right calendars, 1 to 5 faults | Two faults | A wrong calendar and one more |
| --- | ---: | ---: | ---: |
| Always lift, as 0.3.0 does | 2,928 | 1,381 | 1,813 |
| Lift on evidence | 0 | 222 | 738 |
| Never change a time | 0 | 379 | 1,555 |
| Rank the images | 2,328 | 1,157 | 1,746 |
| Move every open by the calendar's present error | 0 | 85 | 93 |
| Date each open, with no record in the cloud | 107 | 64 | 63 |
| **Date each open, and record it** | **0** | **13** | **25** |

## What was built

[The protocol](../docs/protocol.md#wrong-clocks) has the rule. It differs from the model's in five ways.

- **A write's time in the folder never changes.** Rewriting the table would have to move the clock, the bounds of unread stretches and the cache of hidden keys too, and a lowered time would put a log out of order.
  So the folder keeps its own time, cut into spans, and a date is a span's *shift*. An add that the journal missed is moved with the rest of its open. Each add names its span in the log, for a lost journal.
- **Only an open that wrote before its survey has its date recorded.** The model commits in every write region at each first survey. Here such an open costs one listing, a further request and one small object.
  Release 0.4.0 spared a right calendar the last two, and [two live copies could then date one open differently](bugs/two-copies-date-one-open.md).
  An open whose writes the cloud has heard of, and that has no record, was not moved. The record is an object that is created once, since two regions' logs could disagree.
- **The boot's clock measures earlier opens too,** where the system names its boots.
- **Small errors count when they matter.** A calendar that is slow by under 2 s is corrected only if the cloud has a later write of the name.
- **A node of 0.3.0 keeps no dates.** A tablet then moves no write back, saves a forward shift before it sends anything, and records it at a later survey.

A time that an earlier release has logged in the future says nothing of when it was written, so new opens are dated above it, [also once it has come](bugs/fast-time-that-had-come.md).
A date is also bounded by [the name's enrolment](bugs/date-from-before-the-enrolment.md) and by [a bundle's times](bugs/seeded-tablet-beat-its-replacement.md).

## After a restore that loses writes

The back office's writes then take the time of the restore, to beat what is sent again. That also beat corrections which no history had ever had. Those are now lifted over the floor, but only if the back office has used it,
and no other folder has logged a later write. Lifting always would put a lost tablet's delete above its replacement's resent capture. An earlier open's writes stay, as the folder may be a backup whose original had sent them. [Lifting those too failed](bugs/dates-that-reversed-writes.md).

## What no rule can know

Take a folder with an unsent delete that is stamped noon, between its last contact and another folder's add at one o'clock. It has rebooted since, and its calendar is right now.
Either it is a lost tablet that wrote at noon, or a restored one that wrote at two with a slow calendar, which was then set. Disk, clocks and cloud are the same in both, and the right answers differ.
The rule believes the calendar, as that history takes one fault fewer. The delete counts in `overruled_writes`.
Release 0.3.0 chose the other way. [The open bug](bugs/calendars-that-leave-no-trace.md) has this pair of histories, and two more.

## What is left

- A lift is not recorded. A backup from before one, of an earlier release's folder or across a lossy restore, still has those writes with their first times.
