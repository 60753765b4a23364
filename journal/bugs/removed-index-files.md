# A file removed from a running tablet's index failed every sync

**How it showed.** After a segment file was deleted, as a storage cleaner might do, each sync failed with "No such file or directory"
until a restart.

**Cause.** A segment file keeps no descriptor between writes, and is opened again by its name.

**Fix.** A file that has lost its name counts as having bad sectors, for which the index already has a cure: appends go to a new
file, and upkeep moves the blobs out. Its mapping keeps the bytes alive, so they are read from there, and nothing is downloaded or
missing from a search meanwhile. A removed journal is written again as a checkpoint, and a removed folder is made again.

My first version still failed one commit. The append that had moved on left the old file marked as unsynced, and the sync looked
for it by name.

**Tests.** `a_tablet_goes_on_syncing_when_files_of_its_index_are_removed`, in `crates/cli/tests/commands/removed_files.rs`, removes
some files, the journals, all files and then the folder. `crates/host/tests/disks.rs` has one for a single file.

**Cost.** None. A removal is noticed only at the file's next read or write by name, which the daily check makes at the latest.
