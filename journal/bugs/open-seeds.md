# The simulator's seeds that still fail

Each seed in the tables was traced by reading its trace and the code: `cargo run -p cellsync-sim -- --seed SEED`.
An unrelated change can make a seed play differently, so a pass doesn't show a fix.

## Seeds 0 to 1,999, in 0.4.0

`crates/sim/src/open_seeds.rs` names these as expected to fail. None has a direct test.

| Seed | What is seen | Cause | How sure | New since 0.3.0? |
| --- | --- | --- | --- | --- |
| 274 | Straight after a restart, a list fails with "the disk doesn't give some records for now", though the model takes the index for mended. | The open meets an old bad sector. Reading the file again probably finds a damaged blob that holds no record, and marks the records as damaged all the same. | The failed page at the open was observed. The blob is a guess. | Yes, with [the count of failed pages](zeros-passed-for-data.md). |
| 631 | A tablet comes back with an old disk, deletes a key and adds it again. The cloud confirms the add, but the key's earlier capture wins. | A calendar jumps before those writes, and again before the next sync. `Clock::doubts` then has no sign of a wrong calendar, or it is wrong by under a minute, so nothing is lifted. | The loss is certain. The cause is likely: the trace doesn't say whose calendar jumped. | Probably, as 0.3.0 lifted without such a sign. |
| 743 | A rollback undoes a promotion, and the tablet doesn't get its held capture back. | The tablet's retention is 5 s, the rollback window 22.6 s, and the rollback comes 19 s after the promotion. So the original has expired, which [is a limit](held-capture-after-a-rollback.md) that the model doesn't know. | The times were observed. The expiry is inferred. | Probably not. |
| 1135 | After the store goes back to a backup, a sync fails on a full disk, and the tablet then says `complete: false` at its old version. | The restore makes 39 writes pending again. The tablet may lack room to search them, or the originals of some, as a sector of its log was blanked. | a guess | unknown |

These failed on builds shortly before, and now play differently. Only the first row's cause has had a fix.

| Seed | What was seen | Cause | How sure | New since 0.3.0? |
| --- | --- | --- | --- | --- |
| 510, 743 | After a restart over a bad sector, a list failed, or an answer was incomplete. | As in 274, or [its fixed form](incomplete-after-an-open-over-a-bad-sector.md). | likely | yes |
| 868 | The first copy of a `PUT` of a device got the 409 "first sent too long ago". | The control log was collected past the request's place while it waited, which `verdicts::search` can't tell from an old repeat. | a guess | unknown |
| 1725 | A list gave a record twice, just after a passing read error was set up. | Not found. | | Unknown: 0.3.0's simulator lacked that fault. |
| 175 | A list failed with "the list can't end". | Not traced. | | unknown |
| 1655 | A held correction was lost after an old disk and a calendar's jump. | Not traced. It looks like 631. | a guess | probably |

## Seeds 4,100,000 to 4,111,999, on 4d097d88

Eight of the 12,000 failed. Two of those have been fixed, and are left out.

| Seed | What is seen | Cause | Fault of | How sure |
| --- | --- | --- | --- | --- |
| 4101638 | A deleted capture comes back. | [A copy lifts an open's first add](lifted-by-a-copy.md), which is a known issue. | product | It has the steps of that issue's test. |
| 4109842 | A restored tablet's add loses to a delete that a lift should have passed. `overruled_writes` counts it. | An older backup of the same open had announced the stream. The newer backup takes that for a survey of its own open, and lifts nothing. | product | likely |
| 4105550 | A delete under a flat calendar loses to another copy's add. | Probably as in 4109842. The trace doesn't show the restarts that this needs. | product | a guess |
| 4102494 | Six shared captures leave the feed within 2 s, before anyone has read them. The run's retention is under 10 s. | A node that had just restarted logged them. Its copy of the store's time was probably seconds behind that of the node that collected them. Real retention is days. | product, by seconds | The trace shows them collected. The lag is inferred. |
| 4103313 | A filtered search finds a capture that the plain search before it lacked. | The tablet's reads were failing, and then a later read succeeded. The check probably demands that the second answer be incomplete too. | model | likely |
| 4110019 | An answer that says `complete: false` has the back office's record, which the tablet's add had replaced. | The tablet's only log file was unreadable. The model excuses the missing add, but not the older record. | model | likely |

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
