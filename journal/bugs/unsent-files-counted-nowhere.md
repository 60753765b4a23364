# A tablet's unsent photos counted nowhere

**Found by** an independent test that followed earlier testers' leads.

**How it showed.** The fleet's status called a tablet with the only copies of five photos "in step". The app guide's backup left them out. When `files/out` was missing at an open, a sync of files succeeded and nothing was reported.

**Cause.** A poll had no count of files, the guide's sentence was older than files, and a missing folder passed for an empty one.

**Fix.** A poll has `pending_files`, which makes the tablet "behind" and has a metric in the alert `TabletsNotDraining`. The guide names `files/out`. While files are unsent, the empty file `captures/@unsent-files` says so. It lies beside the journal, so a backup that has only the captures reports the loss too. A save that must make the folder anew marks it, so that it doesn't hide the loss.

A flag in the saved state lost: it is in no backup, and "the folder has been made" would also report the loss of an empty one.

**Test.** `crates/field/tests/field/files/unsent.rs`, and in `tests/faults/files`, `status_calls_a_tablet_with_unsent_photos_in_step.py`, `guides_backup_of_a_tablet_loses_its_photos.py` and `lost_outbox_goes_unreported_at_an_open.py`.

**Cost.** One more sync of a folder for a file that is saved while none waits, and one more poll after files have been sent. A single file that is removed from its folder still passes for given up, as that is how a damaged one is.
