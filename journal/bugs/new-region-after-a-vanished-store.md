# Without the lost store, a newer region's versions began again at 1

**How it showed.** A region was made after the backup, and the old store was gone. Once the region was loaded again and its tablets enrolled again, they held a higher
version than the cloud, and reported a fork until someone ran `restore` a second time.

**Cause.** `restore` can raise only the regions that it knows of.

**Fix.** In a store that has been restored, a new region starts at the version of an existing one, with the same kind of entry as a restore's. An object that
records the restore was the other option. It would have needed copying by backups, and stores that earlier releases restored lack it.

**Test.** `a_region_that_only_a_vanished_store_had_starts_above_its_versions_there`.

**Cost.** Making a region reads the head of one other.
