# What an independent reader found in the changes for speed, and is still open

The reader ran nothing. The first two rows have since been shown by scripts in `tests/faults`, and the others are leads.

| Bug | Cause | Lead |
| --- | --- | --- |
| `erased_tablet_that_is_moved_again_shares_in_its_first_region` | The second move clears the cloud's note that a folder has arrived. | Name the last first region at which one did, and move the captures there. |
| `repeated_delete_ends_a_capture_of_the_offices_id_unlisted` | `comparable` takes an id's only add for the one that the office meant. | Remove that rule, which only spares needless listings. |
| An erased tablet shares in its old region after a failed survey | It may download without a survey, and its version then passes for a bundle's. | Skip no first survey while there are unsent writes. |
| The same after one failed read | `take_over` passes over an add that it can't read for now. | Fail the survey unless the add is destroyed. |
| Low recall is paced for months after an upgrade | The first trial calls any shortfall inherited, also one that its own write has caused. | Try the parent version too. |
| Putting lost objects back beside a running node loses a revocation | [The node moves it](test-skipped-a-step-of-the-manual.md) into the log that is then abandoned. The manual has it repeated. | Have the restore name it. |
| On a full disk, upkeep tries for ever to index captures | Not traced. It shows in `change_in_parts_never_ends_after_captures` with 1,700 captures. | |

## Checks that became weaker

| Check | What it lost |
| --- | --- |
| `change_in_parts_never_ends_after_captures` | It no longer waits for upkeep to end, and lets a fifth of its adds fail. Its set-up had failed in one run of five. |
| The simulator's main runs | An emptied tablet that has been moved makes no add until it has a version. |
| `giving_up_a_slot_repeats_its_upsert_over_a_delete` | No tablet has applied the delete. |
| The publisher's tests of slices | They turn the guard of recall off, so none shows slices on default settings. |
| The tests of seats, and of `unfit.rs` | One lost its burst of arrivals. Two cases of a failing store run only in an upgrade. |
| The publisher's test of memory | 58 regions may read their logs at once, where 8 could. |
