# Other users could read a folder store's keys

**How it showed.** In a folder that had a `lost+found`, the authority's private key and the nodes' peer keys were readable by every user. A backup's target was the same.

**Cause.** Only an empty folder was closed, and all in it had the usual modes.

**Fix.** Each entry that the store makes at the top of its folder is for its owner alone. Opening a store closes the entries that an earlier release left open. The folder itself is still changed only
if it is empty, since it may be shared with other things.

**Test.** `cloud::folders::a_store_is_closed_to_other_users_in_a_folder_that_is_not`, which failed before.

**Cost.** A job that reads the store's files as another user must now run as the owner, or as root. Keys that others may have read are not replaced.
