# What independent tests found in this release's fixes, and is still open

Each has a script of the name given, in `tests/faults`. The causes are from reading, and the leads are untried.

| Script | New since 0.5.0 | Cause | Lead |
| --- | --- | --- | --- |
| `restarted_old_node_loses_confirmed_files` | Yes | A delete of files looks only for older nodes that are up. One that returns writes a generation that has ended. | Fence 0.5.0 out by the store's identity before the first mark. |
| `old_command_cannot_read_the_audit` | Yes | The command of 0.5.0 rejects the audit's new actions. | Report them in a shape that it knows. |
| `upgraded_tablet_keeps_an_overwritten_capture` | No | A first comparison begins at the last slot of the folder's oldest stream. | Begin at that stream's first slot. |
| `giving_up_a_slot_repeats_its_upsert_over_a_delete` | Yes | The restore calls the writes of a published slot lost, and names no later ones. | Say that such a slot loses no record. |
| `write_during_a_backup_is_repeated_over_its_delete` | No | Nothing prints a region's version in the backup. | Print it as a `leave out:` line. |
| `repeated_delete_after_a_lossy_restore_ends_a_later_capture` | No | The repeated delete beats the resend of a later capture. | List the loser as a conflict. |

## Checks that became weaker with those fixes

- The simulator discards a second restore's list of writes to leave out, and should compare it with the first.
- `remedy_for_old_codes` recodes five records, and would miss a `--recode` that changes no code.
- `fleet_metrics.rs` no longer shows that a few pending writes count as behind.
