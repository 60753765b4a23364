# The cloud couldn't tell what a tablet of 0.3.0 or 0.2.0 sent again

**How it shows.** A review of [resends](../resends.md) found three wrong outcomes after `--accept-loss`. Each needs a tablet of an earlier release.

**Cause.** Such a tablet sends a lost write exactly as it sends a new one, and the lost store is gone. For each outcome, another history has the same restored store and the same upload, and needs the opposite answer.

| The tablet's write | The other history | Tests, which went with those tablets |
| --- | --- | --- |
| Undoes what a snapshot wrote before its restore | That admin write came before the backup, and the tablet's had beaten it. | `a_resend_of_0_3_undoes_no_write_of_a_snapshot`, `a_resend_of_0_2_undoes_no_write_of_a_snapshot` |
| Takes the region's present mode | The mode was never changed. | `a_held_capture_of_0_3_is_held_again`, `a_held_capture_of_0_2_is_held_again` |
| Undoes a repeated patch | It was never sent, and the patch was of the old record. | `a_resend_of_0_3_undoes_no_patch` |

**Fix.** The cloud [refuses those tablets](../refusing-old-tablets.md), and their uploads too. The test is `every_poll_and_upload_is_told_to_upgrade_and_logs_nothing`. The cost is that their captures wait for an upgrade.

**What was tried.** The patch was repeated behind every add of 0.3.0 under the floor. That broke the other history, which 0.3.0 got right, so it was taken out: see `tests/faults/upgrade/patch_overwrites_an_old_tablets_unsent_correction.py`.

**What was weighed,** on paper only.

- A witness of 0.3.0 bounds where the histories parted. But it comes with a survey and not with the upload, and the tablet then drops it. It also says nothing of any one write.
- An admin write could beat an id's first add if it is younger than that. This guesses from a calendar that 0.3.0 doesn't correct, and a wrong guess deletes a confirmed capture.
- Holding every resend would take a sharing region's lost captures from all other tablets, with one fault fewer.

**An independent reader** objected to the first row for 0.3.0, whose witness names a slot of the lost history. The cloud could note at the survey that its own slots from there on are the snapshot's.

That was built, with the bound kept in the node's memory, and played with a tablet of 0.3.0. A snapshot deleted two ids: one of a lost capture, and one that the tablet corrected offline afterwards.

| Slots that the lost history had past the snapshot | The lost capture | The later correction |
| --- | --- | --- |
| Any, without the bound | comes back | stays |
| One | stays deleted | **is confirmed and deleted, and no loss is counted** |
| Three | comes back, as the witness is past the delete | stays |

The bound says which slots are the snapshot's, but not which of the tablet's writes came before them. It mends only some histories, and in those it loses a capture that stays today, so it was taken out.
