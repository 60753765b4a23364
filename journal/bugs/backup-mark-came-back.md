# A finished backup was refused after a power loss

**How it showed.** The power failed just after `cellsync backup` to a folder had succeeded. The copy was then refused as unfinished.

**Cause.** A backup ends by removing its mark, and the folder store synced no removal. Erased records could come back in the same way.

**Fix.** A delete syncs the folders that it changed before it answers.

**Test.** `a_removal_counts_only_once_its_folder_is_synced`. It needs a way to fail a sync that the old code lacked. There the bug was shown on a copy of an ext4 image.

**Cost.** One sync for each batch of up to 200 deletes in a folder.
