# A lost edition and a lost blob silently undid a confirmed rollback

**Found by** reading the [fix for harmed editions](lost-edition-undid-a-rollback.md).

**How it shows.** A rollback's edition is lost while it is the newest and has no checkpoint, and a blob that only its target needs is lost too. The log is published again, and the rollback is skipped.

**Cause.** The store then looks just as it does when the blob is lost between the logging of a rollback and its first publish. That rollback was never confirmed, and is skipped so that the region goes on.

**Fix.** A rollback is now noted in the log before it is confirmed, with the entry that an import has, which 0.4.0 reads. `check_may_skip` asks the log, and its four guesses from editions and checkpoints are gone.

A first version would have skipped the rollbacks that get no note, of which there are two kinds:

- One that 0.4.0 logged, or may have confirmed as a repeat. So `Op::Rollback` has the flag `awaits_note`, which is set only while all nodes are of one release. A rollback without it is never skipped.
- One that a restore carried over. It must be skippable at first, so that the restore can report it as a loss. The restore's jump in the versions follows that check, and so serves as the note.

**Tests.** `a_rollback_is_not_undone_by_the_loss_of_its_edition_and_of_its_targets_blob`, `a_rollback_that_a_restore_carried_over_is_not_undone_by_the_same_losses` and `a_rollback_that_was_logged_beside_a_node_of_an_earlier_release_is_never_skipped`.

**Cost.** A slot and an edition for each rollback. A rollback without the flag that meets damage stops its region until the object is put back, even if it was never confirmed.

**A slip on the way.** The flag was first set by a check that another change had widened to take in 0.4.0's nodes, which log no note. Its test used a node of 0.1.0, and so passed. An independent test on mixed nodes found it.
