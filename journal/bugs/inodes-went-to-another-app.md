# With no free inodes, deletes stopped before 85 KB

**Found by** an independent test of the index and the disk.

**How it showed.** Another app took each inode that came free. Syncs failed for good after 17 to 58 KB.

**Cause.** Each step spent spare names on its staging folder and files, and only a later step of upkeep took them back. And a journal that had filled up could only be replaced by a new file, for which it had no spare name.

**Fix.** While the spare names can't all be held, packs are staged in memory. The journal is rewritten in place. The call that removes or replaces a file takes a name back. There are 48 in place of 16, and they are empty files, as making a folder first waits for a sync.

**Test.** `deletes_of_85_kb_arrive_while_another_app_takes_each_free_inode`, and `tests/faults/index/no_inodes_stop_deletes_before_85_kb.py`.

**Cost.** 32 more inodes. An app that wins the microseconds between two calls 48 times can still take them all.
