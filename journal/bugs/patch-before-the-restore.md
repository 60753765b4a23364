# A patch that a backup took before `restore` ran was overwritten

**How it showed.** Nodes were started on a backup, and a capture's record was patched. `restore` then logged a lost capture of that id, and the patch was gone.
The other way round, a patch kept a bad upsert from being undone by a lost rollback.

**Cause.** A restore knew two kinds of later write: one that replaces the lost write, and none. A patch is neither. Counting it as a replacement
would keep a record that the lost store had deleted, or the vector that a tablet had corrected.

**Fix.** The lost write is made, and then the patch again. For a capture that is a new entry in the same commit, with the last patch that no rollback has undone.
For a rollback the publisher does it. If the lost history removed the record, it stays removed, as when a patch races a delete.

**Tests.** `a_patch_that_comes_before_the_restore_outlasts_a_lost_capture` and `a_patch_keeps_no_upsert_that_a_lost_rollback_undid`. The model test now patches early too.

**Cost.** A kind of entry in store format 3. A restore keeps the payloads of such patches in memory. A tablet that itself sends a lost capture again, after the patch
and before the restore, still overwrites it, as it does an upsert.
