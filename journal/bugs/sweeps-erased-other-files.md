# A node erased the operator's files in its store's folder

**How it showed.** The store was a folder that had other things in it. Files in its `jobs/`, `health/` and `requests/2024/` were gone after the first sweep, and one named `clock` or `identity` was replaced at the start.

**Cause.** Whatever didn't parse was taken for a damaged object of the node's own.

**Fix.** Sweeps remove only names that a node could have made. The two fixed names are refused if they can't be read and the store has no cloud yet.
Refusing any folder that isn't empty would be simpler, but a new volume has a `lost+found`, and earlier releases allowed it.

**Tests.** `no_sweep_erases_the_operators_files` and `a_new_cloud_replaces_none_of_the_operators_files`, in `crates/cloud/tests/node/storage/neighbours.rs`. Both failed before.

**Cost.** None. Files that were erased can't be mended.

**Two more.** An independent tester of the core found that a sweep took any file under `uploads/PERIOD/`, and any name that ends in `#NUMBER`. The first now has to be an object's exact name.
The second needs the long random number of today's drafts, or the name of an object that starts with a number or a digest. So an earlier release's draft of another object stays, and holds no record.
`no_sweep_erases_the_operators_files` and `a_sweep_takes_the_old_drafts_of_any_release_and_no_other_file` test them.
