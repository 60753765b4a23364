# Porting the cloud's test tablet

**The problem.** The node tests' `Tablet` spoke sync format 1, which only 0.2.0 speaks. With `http/release_0_2` removed, 287 of 681 node tests failed, 102 of them on restores.
So they checked code that no later tablet reaches, and that code couldn't be deleted.

**The choice.** `rig/tablet.rs` now speaks format 2 and sets `asks_mode`, as 0.4.0 does. `rig/old_tablet.rs` has the old speaker, and only it sends the header of features.

Format 2 needs a time for each write, and tests resend a write by naming it again. A clock would give the resend a later time, and remembering times would hide state in the rig.
So the time follows from the name: all writes were made on the day before the test began, stream after stream. After a restore they count as resends.
`Tablet::new_frame` surveys first, and makes writes that pass every known time. The random restores use it.

A *mark* in these tests now means the number up to which every write is logged.

## What the port showed

We expected many of the restore tests to fail. Of 684 tests, six did, and none showed a new bug.

| Test | Why it failed | Now |
| --- | --- | --- |
| `a_lost_shared_capture_ends_no_newer_held_one_with_its_key`, `what_a_snapshot_takes_before_it_is_restored_comes_after_all_that_is_carried_over` | The feed's last cursor skips a live capture that a restore has put an older one behind. The manual says so, and format 1 hid it here. | They promote at every cursor. A new test checks the skip. |
| `a_tablet_sends_again_the_capture_of_a_damaged_slot_though_later_ones_can_be_read` | The restore also keeps the writes after the gap. | It checks the logged ranges. |
| `a_token_reads_only_its_own_regions` | A moved tablet has its old region until it holds the new one. | The tablet arrives first. |
| `new_settings_end_a_hold_and_keep_the_next_from_beginning` | The two replies witness different ends of the control log. | It compares all but the witnesses. |
| `a_promotion_takes_just_the_captures_whose_add_is_their_last_write` | No frame reached the 200 bytes of a shared object. | The limit is 120. |

Tests of forerunners and of `lost_writes` were rewritten beforehand, since format 2 logs writes in any order. Wherever an outcome has changed, the test in format 1 stays beside the new one.

The old speaker and its tests [went with 0.2.0's tablets](refusing-old-tablets.md).

## Where the rig still differs from a tablet

- It sends deletes in the stream of its adds, for one region. A tablet has a stream of deletes for every write region, which `any_order` covers.
- It sends no `time_floor`, `resent`, dates or witnesses. `gone_back.rs` and `any_order` send witnesses, but only tests with real tablets send `time_floor` and `resent`.
- `Tablet::frame` keeps its argument `after`, which now only checks the order of the times.
