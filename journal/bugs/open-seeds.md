# The simulator's seeds that still fail

Each seed in the tables was traced by reading its trace and the code: `cargo run -p cellsync-sim -- --seed SEED`.
An unrelated change can make a seed play differently, so a pass doesn't show a fix.

## Seeds 0 to 1,999, in 0.4.0

`crates/sim/src/open_seeds.rs` names any that is expected to fail. These failed on builds along the way, and now play differently.

| Seed | What was seen | What became of it |
| --- | --- | --- |
| 631, 1655 | A confirmed correction was lost after an old disk and a calendar's jump. | [Dating opens](../dating-opens.md) has a direct test of 631. The simulator's new rule may also excuse it. |
| 274, 510 | After a restart over a bad sector, a list failed. | In 274 the sector held records, so the model was wrong. [Another form](list-failed-for-damage-to-no-record.md) is fixed. |
| 743 | A tablet didn't get its held capture back after a rollback. | It had expired under a short retention. That is fixed. |
| 1135 | A full tablet stayed incomplete. | [Fixed](destroyed-capture-kept-a-tablet-incomplete.md). |
| 1725, 429 | A list gave a record twice. | [Fixed](read-error-doubled-first-records.md). 429 only looks the same. |
| 1108 | A restore lost a rollback. | Its version had been let expire. That is fixed, with no direct test. |
| 186, 1610 | A region lacked a capture after an admin write. | The model timed that write by all regions, where the cloud now times it by its own. The model was changed. |
| 472, 1117, 1978 | A tablet became incomplete, or a list failed, at least twice after a bad sector. | Not traced. |
| 868 | The first copy of a `PUT` of a device got the 409 "first sent too long ago". | Not fixed. Probably the control log was collected past the request's place while it waited. |
| 175 | A list failed with "the list can't end". | It didn't repeat on three old commits. |

## Seeds 6,000,000 to 6,019,999, on 388b816e

Seven of the 20,000 failed. The last is fixed, and has a direct test. 6015110 and 6011822 were faults of checks. On that commit both fail with the old checks, and pass with the mended ones.

| Seed | What is seen |
| --- | --- |
| 6000457 | After healing, the cloud finds a shared capture that its tablet had deleted and written anew, on an emptied folder whose log was then unreadable for a while. The tablet reported a write that lost. It may be a real loss. |
| 6002501 | A tablet has become incomplete, as in [a known issue](old-snapshot-marks-damage.md). |
| 6015110 | A write failed as a tablet joined a region, so it rightly said `complete: false` while its status listed the old regions. The check now allows that if a disk fault has struck since the open, and the tablet lacks a region that it has been given. |
| 6009808 | A restore reports that it can't carry a rollback over, which the check no longer excuses under a fresh backup. |
| 6011822 | In a race of two copies with wrong calendars, a region lacks an id, and the model allows no outcome at all. It put the back office's delete above the writes of every region, and now only above those of its own, as the cloud does. |
| 6019389 | An open is refused, as the disk reads neither file of the journal. That may be the price of [no longer guessing that one is unwritten](harmed-journal-passed-for-unwritten.md). |
| 6019674 | After a restore, a tablet lacked one of its captures. That was [a failed write's id that was used again](failed-writes-id-was-reused.md), and is fixed. |

## Seeds 400,000 to about 411,500, in 0.4.0

Eight failed, on builds along the way. One was [a bug that is fixed](delete-forgotten-after-the-stores-time-went-back.md), and [five were faults of checks](simulator-excuses.md), two of which had just been made too strict.

Seeds 410477 and 411429 still fail, with "has become incomplete". In both, mapped pages had failed once a second or so before, and the tablet had answered as complete since. It then says `complete: false` after a commit, with its count right.
In 411429 [a download's old snapshot marks the newest as damaged](old-snapshot-marks-damage.md), which has a direct test. 410477 only looks the same. One seed in eight has that fault.

The seeds of the tables below all pass now, which shows only that they play differently.

## Seeds 4,100,000 to 4,111,999, on 4d097d88

Eight of the 12,000 failed. Three of those have been dealt with, and are left out.

| Seed | What is seen | Cause | Fault of | How sure |
| --- | --- | --- | --- | --- |
| 4101638 | A deleted capture comes back. | [A copy lifts an open's first add](lifted-by-a-copy.md), which is a known issue. | product | It has the steps of that issue's test. |
| 4109842 | A restored tablet's add loses to a delete that a lift should have passed. `overruled_writes` counts it. | An older backup of the same open had announced the stream. The newer backup takes that for a survey of its own open, and lifts nothing. | product | likely |
| 4105550 | A delete under a flat calendar loses to another copy's add. | Probably as in 4109842. The trace doesn't show the restarts that this needs. | product | a guess |
| 4102494 | Six shared captures leave the feed within 2 s, before anyone has read them. The run's retention is under 10 s. | A node that had just restarted logged them. Its copy of the store's time was probably seconds behind that of the node that collected them. Real retention is days. | product, by seconds | The trace shows them collected. The lag is inferred. |
| 4103313 | A filtered search finds a capture that the plain search before it lacked. | The tablet's reads were failing, and then a later read succeeded. The check probably demands that the second answer be incomplete too. | model | likely |

## Seeds 5,000,000 to 5,019,999, on 51ead0e0

Two of the 20,000 failed. The lower rate shows no fix, since the simulator was the same and those eight seeds still failed. One of the two has been fixed, and is left out.

| Seed | What is seen | Cause | Fault of | How sure |
| --- | --- | --- | --- | --- |
| 5016502 | A restored backup's add loses to a delete that a lift should have passed. | It looks like 4109842. | product | a guess |

Past that range, 5020020 fails with "t0 has become incomplete", and has not been traced.

## Leads for the fixes

**The lifts.** An announcement is a poor sign that an open has made a survey: 4101638 has a survey with no announcement, and 4109842 has the reverse.
Instead, the journal can name the streams of the last open that made a survey, and a later open can take those as final. That replaces `finalize_surveyed_opens`, and costs at most one save for each open.
With that change, `a_copy_does_not_lift_an_opens_first_add_over_the_originals_delete` passed, as did the other tests of the targets `device` and `field`.
It was left out because it adds a field to a format that was already frozen, and no seed had been played on it. It has [since been made](old-writes-lifted.md).
Seed 4109558 then played differently, so `tests/faults/seeds/snapshots_write_revives_a_deleted_regions_held_captures.py` took the place of its test.

## Seeds 0 to 1,999, on 2f8f793c

Two failed, apart from [a new check that was too strict](../simulator.md#the-check-of-write-ids). Neither has a direct test.

| Seed | What is seen | How far it is traced |
| --- | --- | --- |
| 1154 | After a restore, a sync times out at 120 s. | It is still making progress. The resends go up in many small uploads, and each version is then downloaded alone, at about 2.5 s a round. |
| 1508 | After one file of a tablet's journal is harmed, the open says that deletes may be lost. | [Fixed](failed-sync-left-a-hole-in-the-journal.md). |

Later commits play those two differently, and seed 286 then failed. Its tablet's disk was full from the start, so it had no saved write. A sector of its journal went bad, and the open refused and named the files.
Seed 6019389 showed the same. The refusal is by choice. The simulator already spared a journal that has one file, and it now counts a blank file as none.

## Seeds 0 to 1,999, with planes and seats

Seed 1314 fails as 1154 did, and `open_seeds.rs` names it. Its tablet has written in 260 opens, and a restore has it send them all again. Each open takes its own date and slots.
The sync had logged 584 slots when its 120 s ran out, and was still going on. The first sending had taken over 700.

Later changes have moved that history from seed 1314 to seed 142, the only one of 0 to 299 that fails. Its tablet has 260 opens too, and its sync was still logging slots when its time ran out.

**That was the simulator's doing, and no fault of resends.** It limits each open's uploads to between 1 and 2,048 bytes, so that a few writes make a stream. With the least, each write is an upload, and a stream's uploads are logged in turn.
The same 260 opens take 17 slots on default settings, both at first and after a lossy restore. With uploads of 1 byte, the first sending takes 527.
`the_writes_of_hundreds_of_opens_share_slots_at_first_and_after_a_lossy_restore` holds the default to that.

About one seed in 2,000 has those opens, the shortest uploads and a restore, and then runs out of its 120 s. Which seed that is changes with the source.
Neither the time nor the workload has been changed. A failure is of this kind if its trace has that scenario, and slots are still being logged when the sync times out.

## Seeds 0 to 1,999, with files

Three seeds failed with "never gets", as [a damaged file was no longer wanted](damaged-file-was-no-longer-wanted.md). That is fixed. Seed 838 failed as 142 had, and now both play differently.

After that fix all of those pass, also with the longer wait below. Two of seeds 2,000 to 3,099 failed, on d0123720.

**Seed 2836 was a fault of the check.** A restore on a node whose calendar was 62.5 s fast had raised the versions when the nodes were killed. The next restore took the claim over after 10 s, as it should.
Its node's calendar was right, so it then waited to pass those versions, and answered 65 s after the call. The simulator gave each call 20 s, where the real client gives 120 s. It now adds a restore's two waits, of at most 10 s and 61 s, to that call alone.
The first guess, that the claim was never taken, came from the last line of the log.

**Seed 3061 showed that [two wrong clocks make a delete lose](open-two-wrong-clocks-make-a-delete-lose.md),** which is a known issue. A tablet's search finds a capture that it had deleted 21 s before.
One node's calendar had jumped 9.9 s ahead, and the tablet's 25 minutes back, so an add at 22.0 s got the time 32.1 s. An old disk deleted its id at 26.3 s.

The first guess was the mapped pages that had just failed, but the record was shown while the index was undamaged. The seed passes with either jump left out, though it then plays differently.

So the check asks for more than [the promise on the order of writes](../../docs/promises.md#what-the-cloud-adds): outside the races, the model knows nothing of calendars, and has a tablet's delete beat what its lost disk wrote. It has not been loosened.

## Seeds 9,000,000 to 9,005,999, on 9b58d567

Two of the 6,000 failed, and neither in [the checks that had just been narrowed](simulator-excuses.md). Seed 3061 still fails on that commit.

**Seed 9004937** failed with "never gets", as [a repeated want was lost with the power](repeated-want-was-lost.md). That is fixed.

**Seed 9004892 still fails. It comes from how the simulator runs a restore, and the command can't meet it in this way.** The restore ends with "the rollback that made version 29 may have been confirmed, and can't be made again".

1. In an unrestored store, [only the restore erases what is overdue](nodes-beside-a-restore.md), and not ahead of a rollback in the log. It is known by its process holding the store's claim.
2. The simulator calls `Node::restore_after` on a serving node, so that node's own publishing holds the claim too.
3. The restore moved the store's time on, which made an erasure overdue. The node began it just before the lost slots were grafted, saw no rollback, and expired version 12, to which a lost rollback goes back.

Temporary tracing showed the erasure begin with the claim, at the backup's last slot. That the node's upkeep began it is inferred, as the restore publishes nothing at that step.
`cellsync restore --lost-store` runs no upkeep, and no node beside it has its claim. `POST /v1/restore` carries no rollback over. The first guesses were a collection, and a node that had read only a part of the graft.

The remedy is for `Node::restore_after` to take a context of its own, as the command does. Many tests rest on that call, so it was left. The check has not been loosened.

## Seeds 9,006,000 to 9,019,999, on cd3ef58a

Nine of the 14,000 failed, and all still do. No trace shows a loss or a wrong record, but each run stopped before its last checks for those. None has a direct test.

| Seed | What is seen |
| --- | --- |
| 9007822, 9008087, 9012758, 9016888, 9017152 | After a restore, a sync times out at 120 s, as in seed 1314. Each tablet has had over 260 opens. Each sync had logged between 505 and 684 slots, and was still logging them when its time ran out, so it is slow and not stuck. That the simulator's tiny limit on uploads is the cause is inferred, as the trace doesn't print it. The runs end before the checks for losses. With `--often many-opens,cloud-restored`, a build from before the changes to packs and seats timed out 13 times and this one 17 times, in equal running time. Seed 9100005 then fails on both. |
| 9009856 | A restore refuses, as "the rollback that made version 9 may have been confirmed, and can't be made again". The rollback had been confirmed after the backup. The trace shows the region's blobs being written anew just after the lost slots were grafted, and before the rollback was made again. It is inferred that this was an overdue erasure, which the serving node's upkeep began and which expired the rollback's target, as in seed 9004892. The command runs no upkeep. No wrong answer is seen, and no second restore is tried. |
| 9013384 | Before the restore, a closed node answers a read with a 500, "editions lacks slot 5: put that object back from a backup". That is a false alarm of the product, as the store has that slot. Two writers had just stored editions 5 to 7. A debugger shows that the error comes from the check for a gap after an append, and the trace shows that neither that append nor its delete reached the store. So it is inferred that the closed node published its own edition 5 in memory, and took the store's edition 6, which has another parent, for a sign of a gap. Nothing is lost. Whether the next read succeeds is not shown. |
| 9018731 | A sync timed out after a restore, with the message of the slow seeds above. It was not traced. |
| 9019709 | An open is refused, as the disk reads neither file of the journal, like 6019389. It was not traced. |

## Seeds 0 to 1,999, on the way to 0.6.0

Five failed. Whether 0.5.0 has the bugs of 998 and 1642 is not known, as its seeds play differently.

| Seed | What is seen | How far it is traced |
| --- | --- | --- |
| 522 | One folder added `k1` offline, and another then deleted `k2`. The office's later upsert of `k1` lost to that add. | A fault of the model, which is mended. It put the upsert above the delete of another id, but [such a delete may be ahead of older adds](admin-write-over-a-backlog.md), and now counts for its own id alone. The check is that much looser. |
| 769 | A restore refuses, as it can't make a confirmed rollback again without an edition. | The run's retention is seconds. It looks like 9009856, which is a guess. |
| 998 | A folder is put back, and adds a key that it had deleted since its backup. The tablet has been moved meanwhile. The add wins in the former region, and the app is told of no conflict. | [Fixed](moved-tablets-restored-folder-checked-nothing.md). |
| 1485 | After a restore, a sync times out. | Its tablet has had 268 opens, as in 1314. |
| 1642 | A moved tablet's delete loses to the office's upsert in the former region, and `overruled_writes` stays 0. | From reading: the office may have known of any delete that another region has, so its write wins by right. Here it was made before that delete had been sent anywhere. The later write does win, and only the count misses it. |
