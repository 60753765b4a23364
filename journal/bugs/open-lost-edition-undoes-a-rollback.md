# A lost edition and a lost blob silently undo a confirmed rollback

**Found by** reading the [fix for harmed editions](lost-edition-undid-a-rollback.md).

**How it shows.** A rollback's edition is lost while it is the newest and has no checkpoint, and a blob that only its target needs is lost too. The log is published again, and the rollback is skipped.

**Cause.** The store then looks just as it does when the blob is lost between the logging of a rollback and its first publish. That rollback was never confirmed, and is skipped so that the region goes on.

**What was considered.** A note in the log before each confirmation, as an import has, would tell the two apart. It adds a slot to each rollback, and has not been tried.

**Test.** `a_rollback_is_not_undone_by_the_loss_of_its_edition_and_of_its_targets_blob` is expected to fail.
