# A model of random restores

## The problem

A tester's model once differed from the product in 174 of 13,950 keys, over 155 random histories of restores. Neither it nor its histories were kept, so nobody knew which side was wrong.

## The model

`tests/faultcheck/restores.py` plays about 50 steps on 90 keys, with one node on a folder and two tablets. One tablet's region shares, and the other's holds. After each sync and restore it reads the records and the feed, and after a sync the tablet's list.

| Rule | From |
| --- | --- |
| A write beats every write that its writer knew of. Any other order is allowed. | The promises |
| The back office knows every write that any store has confirmed. A tablet knows its own, and those of the stores that it has synced with. | The promises, and the store's format on resends |
| `--lost-store` keeps the copy's writes, the tablets' writes and every delete. | The manual |
| `--accept-loss` keeps the copy's writes, and a tablet's next sync brings back all its own. | The promises |
| A record that a tablet has seen deleted stays so, unless a restore accepts a loss. | Promise 3 |

So a key has a set of right answers, found by merging the tablet's writes with the back office's in every allowed way. 3% of the answers have more than one.

## The counts

This is release 0.4.0, with `UNUSUAL=1 restores.py 100 156`: 156 histories, 14,005 keys and 767,216 answers. They had 338 restores with `--lost-store` and 390 with `--accept-loss`, of which 86 and 99 were of a snapshot that had served.

**24 keys in 7 histories broke a promise, and all are the product's.** Each needed a snapshot and at least two restores. Each kind has a script, and the other keys were put with their kinds by reading their steps.

| Keys | Seeds | Cause | Known before |
| ---: | --- | --- | --- |
| 9 | 230, 238 | [A newer snapshot's old writes undo later captures](bugs/newer-snapshot-undoes-later-captures.md) | no |
| 6 | 221, 226, 238 | [An earlier lossy restore lets resends undo a snapshot's writes](bugs/resends-misjudge-the-last-reply.md) | no |
| 5 | 163 | [A second whole restore forgets a delete](bugs/second-restore-forgets-a-delete.md) | no |
| 4 | 103, 143 | A whole restore drops a patch or an upsert that was repeated behind a resend | yes |

An earlier run of the same seeds had those 24, and 28 more, which depend on whether a sync's upload or its poll reaches a snapshot first.
Of those, 16 are the product's: [the snapshot's reply misleads the tablet](bugs/resends-misjudge-the-last-reply.md), which takes only one restore. The other 12 were the model's fault, as told below.

Two of 50 earlier histories stopped, because [two quick restores put the versions ahead](bugs/versions-ahead-of-a-lossy-restore.md). A restore now waits for the calendar.

With the fixes for the last reply, seeds 221 and 226 differ in no key. Seed 143 differs in two, with or without them. Both have a patch that was repeated behind a resend, which a whole restore now keeps and the model dropped. The model now allows either for such a write, as no promise decides it.

## The 174 keys

Stricter models were counted on the same answers.

| Model | Keys that differ, of 14,005 |
| --- | ---: |
| The latest write wins | 2,667 |
| A tablet's write beats each admin write that didn't know of it, as the protocol usually has it | 180, and the 24 above |
| Only what is promised | 24 |

The second rate is close to the tester's. That suggests the same model, but doesn't show it, as the mix of steps is unknown. None of the 180 breaks a promise. They were sorted by a script, and one key was read in most histories.

| Keys | The tablet's unsent write lost because | Known before |
| ---: | --- | --- |
| 94 | its app was opened again around a lossy restore | yes |
| 55 | [the restored region had no write of that tablet](bugs/unsent-correction-of-a-tablet-without-writes.md) | no |
| 17 | [a second lossy restore moved the floor](bugs/unsent-correction-of-a-tablet-without-writes.md) that the admin write had used | no |
| 14 | a newer snapshot's write was repeated over it, as above | no |

## Two leads

Both were staged by hand. [A fast calendar undoes a delete after a lossy restore](bugs/open-fast-calendar-undoes-a-delete-after-a-loss.md) in two ways.
[A setting hides a lost slot](bugs/setting-hides-a-lost-slot.md) from `restore --lost-store` as well as from `verify`, so it brings a deleted record back.

## Wrong guesses

- **That a sync which closes a snapshot logs nothing.** Its upload may come first. The model now doesn't judge a key that such a sync may have written, which is 0.6% of the answers.
- **That a snapshot and a backup restore alike.** The first script for the newer snapshot used `backup`, and passed.
- **That the snapshot's reply depended on a pause.** One run without it failed, and the next five didn't. The script now delays the poll.

## What it leaves out

Rollbacks, imports, moves, changes of mode, deleted regions, wrong calendars, lost replies, damage, several nodes and buckets.
`DOCTOR=1` makes the model forget the lost store's deletes. It then differed in three of five histories, and no other check has been falsified.
