# An add that had gone to the feed alone was doubled by a restore

**How it showed.** The simulator, once its exception for stores in an old format had been narrowed: a capture was in the feed twice after `restore --lost-store`.

**Cause.** A tablet had sent a deleted add as overtaken. The store then went back to a backup from before format 3, and a node ran on it. Such a
store takes no overtaken adds, so the tablet logged the add again under a new name, with its delete. The restore then carried over the first.

By reading the code, an overtaken add that the back office had ended had the same fate in any format, and became a record too: a restore makes such adds live again.

**Fix.** An add that the cloud has confirmed as overtaken counts as deleted and replaced for good. So it is only ever sent under that name.

**Test.** `an_add_that_went_to_the_feed_alone_is_not_doubled_by_a_backup_in_an_old_format`. The second form has none.

**Cost.** After such a restore without the lost store, the add stays pending until the store has format 3.
