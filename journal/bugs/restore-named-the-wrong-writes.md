# A restore missed a delete, and named a promotion that had to be repeated

**Found by** an independent test of the lines that tell an operator which writes to leave out.

**How it showed.** If the old store had lost an import's index, no line named an id that was upserted and then deleted before that import, so repeating the upsert brought it back. And a line for an id also covered a later promotion of it, so a shared correction was no longer shared.

**Cause.** An import of unknown ids counted as writing every id, which ended each earlier delete. Promotions weren't noted by id, so no line was bounded on their account.

**Fix.** Both now bound a line, as a later patch does. It names only the writes before the delete or the correction, which is right whether or not the import had the id.

**Tests.** `lost_index_of_an_import_hides_a_delete_from_the_restore.py` and `restore_names_a_promotion_that_must_be_repeated.py`, in `tests/faults/repairs`.

**Cost.** None.
