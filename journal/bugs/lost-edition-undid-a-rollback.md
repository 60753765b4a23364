# A lost edition silently undoes a confirmed rollback

**How it showed.** An independent test of the operator's tools met it in a random history with harmed editions. A rollback on day 6 went back to a version of day 0. On day 9 its edition, still the newest, was lost. The same version then had the record that the rollback had removed, and lacked one that it had brought back. A tablet that had dropped the record got it again. It needs no wait if the rollback's edition and that of its target are both damaged, and `verify` then says that the fault loses no write. Release 0.3.0 refused to answer in both cases.

**Cause.** A region now publishes its log again past a harmed edition. A rollback's slot has only its target's number, and `roll_back` in `draft/rollback/mod.rs` skips one whose target it can't read. That is safe only the first time, when the caller is not told of success.

**Fix.** An edition whose target has expired has a checkpoint, as a collection saves one first. Reading past damage now takes a lost newest edition from there.
And `check_may_skip` stops the region at a rollback that can't be made, if there is any sign that it was made before: an edition was passed over at that place in the log, a checkpoint has more of the log, or the target's edition is unreadable.

**Tests.** `a_rollback_to_a_version_that_has_expired_since_outlasts_the_loss_of_its_edition`, `no_rollback_is_skipped_that_a_checkpoint_shows_to_have_been_published`, `a_rollback_whose_edition_and_target_are_harmed_stops_its_region_until_one_is_back` and `no_collection_has_a_rollback_skipped_whose_edition_is_damaged`.
The scripts are `two_harmed_editions_undo_a_confirmed_rollback.py` and `lost_edition_undoes_a_confirmed_rollback.py` in `tests/faults/operations`.

**Cost.** Such a region answers nothing until an edition is put back, even if the rollback was never confirmed. [One case leaves no sign](lost-edition-undoes-a-rollback.md).
