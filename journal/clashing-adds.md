# Listing two adds from the log itself

## The problem

[The first design](listing-conflicts.md) listed a conflict only if the second folder asked, and it asked only about what was logged since its last contact. An independent test found that this missed the main case:
a replacement that had synced once. It also missed a folder that was cut off or ran 0.4.0. Five functions walked the log for an id's writes, and each treated imports and rollbacks in its own way.

## The design

**One stream.** `id_writes.rs` reads what the log has done to some ids, with rollbacks, imports and restores applied once. Live captures, lookups, promotions by id, checks and clashes are folds over it.
The search for resends keeps its own, as it knows ids only by their fingerprints and needs patches.

**A rule by content.** A folder that knows a key refuses other content for it. So two streams' adds of one id, with other content and no delete between their timestamps, can't be a knowing correction.

**Whoever asks does the work.** The index of ids has a fingerprint for each write, so only a slot with a repeated fingerprint can have a clash. A list reads those slots, and leaves a note of how far it got and which slots had one.
That note is a cache beside the index, with hashes only. So a clash needs no backup, no carrying over and no erasure of its own.

**Only a folder with a twin asks.** Each poll names the last slot in which the name has written. A folder that hasn't made that write has the same search run for its name, from where it last ended.
It does so after each upload too, until the twin's last write has left the log. The answer ends its overwritten held captures, which get no receipt.

## What was weighed

None of these was built.

| Option | Why not |
| --- | --- |
| The writer looks up each add as it logs it | Every open is a new stream, so every add of the shift change would search the index. |
| The writer does so in the background | The same work, and a region that shares would need its index kept up. |
| Only tablets ask, the first folder too | Nothing is listed if neither comes back, or if both are of an earlier release. |
| A list keeps no note | A lone tablet's corrections repeat ids too, so each list would read them all again. |
| The first folder sends the keys of its held captures | That is 4 MB for 200,000, after each write of its twin. |

Three guesses were wrong. Streams that a folder doesn't have looked like proof of a twin, but a lone folder lets go of its own after a week, so a whole fleet would have asked after every restore.
The index listed an id once for each slot, which hid two folders that upload in one round. And a check was to pass over equal content too, but 0.5.0 lists that, and its recorded sync shows so.

## Cost

Eight real tablets made three shifts of 500 held captures and 10 deletes each, with a restart before each, against one node on the mock of S3. These are the calls for the region's log and the uploads, in one run of each.

| | 0.5.0 | With this |
| --- | ---: | ---: |
| Writes to the store | 183 | 184 |
| Their bytes | 1,928,235 | 1,928,255 |
| Reads of the index of ids | 8 | 8 |
| Reads of the log's slots and floor | 816 | 838 |
| Bytes that the tablets sent | 1,790,648 | 1,791,014 |
| Bytes that they received | 68,105 | 68,517 |

The slots and their reads depend on timing, as the node also reads in the background. The count was made before a poll had to ask for its new number, which takes a byte, and before [any delete began a backlog](bugs/new-region-awaited-no-add.md).

A poll's reply has one more number. After a restore or its upgrade, each tablet makes one check, which reads no slot. A folder with a twin makes one after each upload.
The first list of a region reads its index of ids, and builds that if the region shares. It also reads each slot that repeats an id, which takes a delete, a promotion or a correction.

## Limits

- A lone folder that adds a key again after it has let go of the held capture is listed too, if it was opened in between. That capture is indeed overwritten unseen.
- Two adds in one slot are missed if a node of 0.5.0 has indexed that slot, and neither folder asks.
- An add that its own folder has deleted since counts as settled, also if that delete arrived first.
- Only a tablet of this release ends a held capture that another has overwritten.
