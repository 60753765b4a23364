# The simulator allowed more than the promises do

**The problem.** A second reading of each of the simulator's exceptions found several that were wider than the promises, and faults that
it left out. A seed that passes proves little if its check excuses the bug.

| It allowed or lacked | Now | What that found |
| --- | --- | --- |
| An outage of the log lasted for one open | Tablets add, reuse keys and sync through it | captures lost or doubled by a disk that goes back; a confirmed capture gone after an earlier delete of its key; endless polls after late captures |
| No read failed and then succeeded | Up to 64 in a row fail, of any file | a list that left captures out |
| An hour's wait behind an unreadable add, and the loss of that add | removed | nothing more |
| Any number of pending writes during an outage | only those whose keys are in that file | a sync that succeeded on a full disk with readable adds pending |
| Captures near a bad sector were never required again | only if the sector is blanked | nothing |
| Once a reader of the feed had met a gap, no capture was missed | only those older than the retention | a capture that a wrong calendar expired early |
| Two lost captures of one id counted as one | each counts | nothing |
| An answer could be incomplete at any time | only for a reason | that a simulated file didn't notice its removal, as a real one does |
| A rolled-back disk with a bundle could show deleted captures | removed | nothing |
| Seeding was imitated | it uses the call that `Device::open` makes | nothing |

**What failed.** I tried to require every rollback whose version is younger than both the window and the log's retention. That is wrong:
a rollback also reads the slots before that version that were not yet published, and where the retention is two seconds those may be gone.
With a retention of 30 days they are not, so the exception stays for runs with a short one.

The first failing reads made ledgers count as lost, and I reported that as a bug of the product. It was the simulated disk's: a real file
remembers a failed read, and the open relies on that.

A delete from the cloud was once refused on a full disk, and came back in none of 1,500 seeds that all played one. It was [traced later](empty-index-kept-a-delete-out.md).

**A second reading.** Another reader held the exceptions that came with those changes against the known issues.

| It allowed | Now | What that found |
| --- | --- | --- |
| After an old disk, any write to a key that had been unreadable could be lost, and any of its captures doubled | No loss. Only a capture that had been sent may be doubled. | nothing that the old exception would have hidden |
| In a run that began in an old format, the captures of such a key could be doubled for the whole run | Only those sent before, and only until the tablet has seen the switch | [a double after a restore](overtaken-add-doubled-by-a-restore.md) |

Usual rates found five failures in 30,000 seeds. With a few kinds of fault made frequent, one seed in some hundreds or thousands failed, and that found most of the bugs.
One false alarm came from the narrower exception, which at first didn't see replies that a node had deferred.

**A third reading** held the exceptions of 0.3.0 against the promises. [The design note](../simulator.md#what-a-run-does-and-what-it-excuses) has what is left.

| It allowed or lacked | Now | What that found |
| --- | --- | --- |
| An open could fail on a bad sector in an unwritten journal | removed | [that bug](unwritten-journal-failed-an-open.md), in 1 seed of 2,000 |
| An open could fail under any loose contact | only if both files of a pair were refused | nothing |
| Any write could fail during any outage | only if the disk failed a call during it, or other content meets a capture whose file is missing | nothing |
| Any write could find a small disk full | only if the room is short of what that write needs | nothing |
| An identical retry could fail on any incomplete tablet | not while the tablet must have the capture | nothing |
| Any id of the back office's could be a `Conflict` on an incomplete tablet | only in a region with no version, and not once the tablet has applied the record's delete | nothing |
| A list could fail on any page, which ended the cross-check, and could differ from a search in any way during an outage | An earlier page needs a refused read or a missing file. The other checks go on, and only captures that were out of reach may differ. | nothing |
| A passing read error counted as damage from when it was set up | from when it strikes | nothing |
| A running tablet never lost its newest file of captures | It does. | nothing |
| Damage to the log excused every add within the longest entry's length | the nearest on either side | nothing |
| After a restore, a region that was ever deleted was owed no capture from before the fork | It is owed those from after the deletion. | nothing |
| An id that a restore left in doubt could be absent | only if the restore left it absent, or a tablet deleted it | nothing |
| A restore could fail twice | once | nothing |

I also tried to require every unsent capture while the index of captures is damaged. Four of the first 23 seeds failed, each on an answer that said `complete: false`.
Promise 2 allows that during a repair, so the exception stays.

**A fourth reading** took up what the third had left.

| It allowed or lacked | Now | What that found |
| --- | --- | --- |
| A store in an old format never had to switch | The control log must have format 4 once the delay has passed. | nothing |
| A `Conflict` in a region with no version, for any record of the back office's that might stand | only if a reply to that tablet has carried the record's receipt | nothing |
| In the races, a `Conflict` by any add that the folder knew of | only if the region had the id when the folder last heard of that region, and the folder hasn't deleted it since | nothing |
| A rollback could be lost once the run or the backup was old | only once its own version is | nothing |
| An id that a restore left in doubt could change between any two answers | All answers at one version agree, and no record comes back. | nothing |
| Damage to the log excused the nearest add on either side | only those in whose entries it lies | nothing |

The workload of 0.3.0 accepted no `Conflict` at all for the back office's record in a region with no version. To demand that again, a tablet would have to take an add over a record that its receipts name.
A retry would then be fed twice and undo the back office's correction, which is [a bug that was fixed](key-of-an-unreadable-record.md). `the_back_offices_record_keeps_its_key_on_a_tablet_that_has_lost_its_index` holds the tablet to the refusal, and to a free key once the record is deleted.
With no excuse at all in the races, seed 402786 failed: another copy had deleted the capture, and this one had yet to download that region again.

I also counted retention from when the store first saw an add's payload, and not from its first upload. That found nothing in about 10,000 seeds, and failed seed 409551 wrongly, as the edge of a stripe had cut a payload in two. It was undone.

Four checks were wrong.

- Seed 401417: a list failed on a record in a bad sector, which is excused. But the tablet had also opened with an unreadable log, and that rule was tried first.
- Seed 403879: a rollback didn't give a held capture back to a full tablet, which had dropped the original a retention after its delete. It can't wait for news there, as the news may need that very space.
- Seed 406470: damage had destroyed the back office's record in a replica, and the workload took its key for free. The tablet had the receipt, and rightly refused other content.
- Seed 4110019, and 520732 with frequent failing reads: a tablet opened with an add whose only trace was in an unreadable file. Its incomplete answer had the named version's record of that id, which it couldn't know to hide. Its deletes must still hold.

**A fifth reading** held those four against their reasons. A reader had found two of them too wide, but which two was not written down.

| It allowed | Now | What that found |
| --- | --- | --- |
| Seed 403879: a full tablet could miss a held capture that a rollback gave back | removed, as the tablet now keeps that capture until it has been in step | nothing |
| Seed 406470: a `Conflict` once any of the tablet's indexes had lost records | only if the damage was in that region's replica | nothing |
| Seed 4110019: the version's record in place of any capture that was out of reach, if the tablet had opened in an outage | only for a capture that was out of reach at that open | nothing |

The check of seed 401417 is as it was: it only tries an older rule first.
The last two were narrowed on seeds 0 to 299, and on seeds 1,000 to 1,199 with damaged indexes and outages of the log made frequent. Each had shown in only one seed of thousands, so a longer run may yet show a case that they must allow.
