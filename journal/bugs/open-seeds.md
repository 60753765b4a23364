# The simulator's seeds that still fail

Each seed in the tables was traced by reading its trace and the code. None has a fix in this release. All still fail on 51ead0e0: `cargo run -p cellsync-sim -- --seed SEED`.

## Seeds 4,100,000 to 4,111,999, on 4d097d88

Eight of the 12,000 failed.

| Seed | What is seen | Cause | Fault of | How sure |
| --- | --- | --- | --- | --- |
| 4104954 | `restore --lost-store` reports no fault, but the feed then answers 500, as a slot has lost its captures. | A node ran on the restored store. A graft copies stripes before their slots, and that node's `delete_stray_stripes` erased one in between. The lost store still has it. The manual's steps stop every node first. | product | The trace has the copy and the erasure. |
| 4101638 | A deleted capture comes back. | [A copy lifts an open's first add](lifted-by-a-copy.md), which is a known issue. | product | It has the steps of that issue's test. |
| 4109842 | A restored tablet's add loses to a delete that a lift should have passed. `overruled_writes` counts it. | An older backup of the same open had announced the stream. The newer backup takes that for a survey of its own open, and lifts nothing. | product | likely |
| 4105550 | A delete under a flat calendar loses to another copy's add. | Probably as in 4109842. The trace doesn't show the restarts that this needs. | product | a guess |
| 4109558 | After `restore --lost-store`, a tablet searches 18 held captures that the deletion of their region had ended. | The region was made again, and the store went back to before its deletion. The lost store may have collected those slots, so the captures were new when they were sent again. | product | The answer is wrong. The cause is a guess. |
| 4102494 | Six shared captures leave the feed within 2 s, before anyone has read them. The run's retention is under 10 s. | A node that had just restarted logged them. Its copy of the store's time was probably seconds behind that of the node that collected them. Real retention is days. | product, by seconds | The trace shows them collected. The lag is inferred. |
| 4103313 | A filtered search finds a capture that the plain search before it lacked. | The tablet's reads were failing, and then a later read succeeded. The check probably demands that the second answer be incomplete too. | model | likely |
| 4110019 | An answer that says `complete: false` has the back office's record, which the tablet's add had replaced. | The tablet's only log file was unreadable. The model excuses the missing add, but not the older record. | model | likely |

## Seeds 5,000,000 to 5,019,999, on 51ead0e0

Two of the 20,000 failed. The lower rate shows no fix, since the simulator was the same and the eight seeds above still fail.

| Seed | What is seen | Cause | Fault of | How sure |
| --- | --- | --- | --- | --- |
| 5015439 | `restore --lost-store` reports that it couldn't carry over a rollback. | A node that ran during the restore may have dropped the rollback's target version. The model excuses that only if the snapshot has served. | model | a guess |
| 5016502 | A restored backup's add loses to a delete that a lift should have passed. | It looks like 4109842. | product | a guess |

Past that range, 5020020 fails with "t0 has become incomplete", and has not been traced.

## Leads for the fixes

**The stripes.** After it has listed the stripes, and before it reads the tip, `delete_stray_stripes` should return if the log has a graft's note. This has not been tested.

**The lifts.** An announcement is a poor sign that an open has made a survey: 4101638 has a survey with no announcement, and 4109842 has the reverse.
Instead, the journal can name the streams of the last open that made a survey, and a later open can take those as final. That replaces `finalize_surveyed_opens`, and costs at most one save for each open.
With that change, `a_copy_does_not_lift_an_opens_first_add_over_the_originals_delete` passed, as did the other tests of the targets `device` and `field`.
It was left out because it adds a field to a format that was already frozen, and no seed had been played on it. It has [since been made](old-writes-lifted.md).
Seed 4109558 then played differently, so `tests/faults/seeds/snapshots_write_revives_a_deleted_regions_held_captures.py` took the place of its test.
