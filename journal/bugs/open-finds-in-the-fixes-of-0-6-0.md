# What independent tests found in this release's fixes, and is still open

Each has a script of the name given, in `tests/faults`. The causes are from reading, and the leads are untried.

| Script | New since 0.5.0 | Cause | Lead |
| --- | --- | --- | --- |
| `restarted_old_node_loses_confirmed_files` | Yes | A delete of files looks only for older nodes that are up. One that returns writes a generation that has ended. | Fence 0.5.0 out by the store's identity before the first mark. |
| `old_command_cannot_read_the_audit` | Yes | The command of 0.5.0 rejects the audit's new actions. | Report them in a shape that it knows. |
| `growth_that_fits_stops_deletes` | Yes | A region may borrow only an eighth of the captures' room. | Take later versions' removals without their inserts. |
| `upgraded_tablet_keeps_an_overwritten_capture` | No | A first comparison begins at the last slot of the folder's oldest stream. | Begin at that stream's first slot. |
| `rollback_undoes_a_recode` | Yes | A rollback spares a request to recode only while that is under way. A restore loses it too, as it is in an edition. | Keep the version at which it was asked for. |
| `paced_codes_leave_recall_low_for_days` | Yes | Finer codes come in paced slices, and a few coarse ones spoil every hard query: recall was 0.26 with 93% done. | Recode at once if no tablet holds the region, and let an operator do so. |
| `giving_up_a_slot_repeats_its_upsert_over_a_delete` | Yes | The restore calls the writes of a published slot lost, and names no later ones. | Say that such a slot loses no record. |
| `write_during_a_backup_is_repeated_over_its_delete` | No | Nothing prints a region's version in the backup. | Print it as a `leave out:` line. |
| `repeated_delete_after_a_lossy_restore_ends_a_later_capture` | No | The repeated delete beats the resend of a later capture. | List the loser as a conflict. |

## Checks that became weaker with those fixes

- The simulator discards a second restore's list of writes to leave out, and should compare it with the first.
- `remedy_for_old_codes` recodes five records, and would miss a `--recode` that changes no code.
- `fleet_metrics.rs` no longer shows that a few pending writes count as behind.
