# A lost edition silently undoes a confirmed rollback

**How it showed.** An independent test of the operator's tools met it in a random history with harmed editions. A rollback on day 6 went back to a version of day 0. On day 9 its edition, still the newest, was lost. The same version then had the record that the rollback had removed, and lacked one that it had brought back. A tablet that had dropped the record got it again. It needs no wait if the rollback's edition and that of its target are both damaged, and `verify` then says that the fault loses no write. Release 0.3.0 refused to answer in both cases.

**Cause.** A region now publishes its log again past a harmed edition. A rollback's slot has only its target's number, and `roll_back` in `draft/rollback/mod.rs` skips one whose target it can't read. That is safe only the first time, when the caller is not told of success.

**Lead.** An import is skipped only if the log shows that nobody relies on it. The log has no such mark for a rollback, and refusing every skip would stop a region for good after a rollback that was logged too late.
A damaged edition, unlike a lost one, shows that its version may have been published, so a draft after a stand-in could refuse. No fix has been tried.

**Tests.** `tests/faults/operations/two_harmed_editions_undo_a_confirmed_rollback.py` is expected to fail. So is `lost_edition_undoes_a_confirmed_rollback.py` beside it, which needs upkeep to keep pace with its stepped clock, and so is run by hand.
