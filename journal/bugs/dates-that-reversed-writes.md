# The first dating of opens lost corrections

**How it showed.** An independent test of [the dates](../dating-opens.md) rebooted tablets with dead clocks, cut their surveys and restored the cloud.

| Script in `tests/faults/tablet` | Cause | Fix |
| --- | --- | --- |
| `half_recorded_dates_reverse_one_folders_writes.py`, `one_unrecorded_open_passes_a_recorded_later_one.py` | A cut survey had recorded a later open's date, and the next dated an earlier open past it. | A date that the cloud has bounds all earlier opens. |
| `calendar_that_resets_at_boot_loses_corrections.py` | A dead clock's date was possible for a new folder, so it was believed. | A reading is dropped if it is nearer to a calendar that is slow now than to the true time. |
| `lagging_store_dates_a_slow_tablets_writes_back.py` | The median was the store's time, which lags after an outage. | A calendar that is behind both other clocks takes the later one. |
| `old_node_after_an_outage_dates_new_writes_back.py` | A node of 0.3.0 doesn't tell its calendar, so the store had two votes. | A calendar that is ahead of such a node's store is believed. |
| `seeded_tablets_delete_loses_to_the_record_it_saw.py` | A bundle adds nothing to the times that a folder knows. | A seeded folder's first survey puts an open with deletes above all that is logged, unless it can measure it. |
| `restore_forgets_dates_and_a_deleted_capture_stays.py` | Writes were sent again before their date was recorded again. | A new history gets the dates first. |
| `lost_tablets_delete_passes_the_floor_and_its_replacement.py`, `resent_correction_undoes_a_repeated_delete.py`, `lost_reply_lets_a_correction_undo_a_repeated_delete.py` | Writes were lifted over a restore's floor that the lost history had had, or overruled. | Only the present open's are, and a final add only while its delete is unconfirmed. |

**Tests.** Those scripts, and the last three tests of `crates/field/tests/field/writes/order/dates.rs`.

**Cost.** A seeded tablet that deleted something, never synced and was rebooted beats its replacement, as in 0.3.0. A time in the bundle would end that.
An earlier open's unsent corrections lose to the back office after a lossy restore, as in 0.3.0: `an_earlier_opens_unsent_corrections_beat_the_back_offices_writes_after_a_lossy_restore` is expected to fail.
