# Open: the cloud can't tell what a tablet of 0.3.0 or 0.2.0 sends again

**How it shows.** A review of [resends](../resends.md) found three wrong outcomes after `--accept-loss`. Each needs a tablet of an earlier release.

**Cause.** Such a tablet sends a lost write exactly as it sends a new one, and the lost store is gone. For each outcome, another history has the same restored store and the same upload, and needs the opposite answer.

| The tablet's write | The other history | Tests that are expected to fail |
| --- | --- | --- |
| Undoes what a snapshot wrote before its restore | That admin write came before the backup, and the tablet's had beaten it. | `a_resend_of_0_3_undoes_no_write_of_a_snapshot`, `a_resend_of_0_2_undoes_no_write_of_a_snapshot` |
| Takes the region's present mode | The mode was never changed. | `a_held_capture_of_0_3_is_held_again`, `a_held_capture_of_0_2_is_held_again` |
| Undoes a repeated patch | It was never sent, and the patch was of the old record. | `a_resend_of_0_3_undoes_no_patch` |

**What was tried.** The patch was repeated behind every add of 0.3.0 under the floor. That broke the other history, which 0.3.0 got right, so it was taken out: see `tests/faults/upgrade/patch_overwrites_an_old_tablets_unsent_correction.py`.

**What was weighed,** on paper only.

- A witness of 0.3.0 bounds where the histories parted. But it comes with a survey and not with the upload, and the tablet then drops it. It also says nothing of any one write.
- An admin write could beat an id's first add if it is younger than that. This guesses from a calendar that 0.3.0 doesn't correct, and a wrong guess deletes a confirmed capture.
- Holding every resend would take a sharing region's lost captures from all other tablets, with one fault fewer.

The operator avoids the first two by repeating those writes and settings after the restore, before letting tablets in. A patch must be repeated once the tablet has synced.

**An independent reader** refuted the first row for 0.3.0, where the witness names a slot no later than the snapshot's write. The cloud could store that bound at the survey, as it stores dates. That is not built. The rest stands.
