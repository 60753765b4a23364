# A damaged file was no longer wanted after a power loss

**Found by** the simulator's seeds 421 and 577, before any release had files.

**How it showed.** A tablet had fetched a file, and its copy in the cache was damaged. A read found that, and the tablet then lost its power. It never fetched the file again until the app asked anew.

**Cause.** The read removed the damaged file first, and then saved its name among the wanted ones, with no sync. The cached file was the only record that the name had been wanted.

**Fix.** The name is saved and synced before the file is removed. If both survive, the next read finds the same damage.
Renaming the file and emptying it would need no sync, but would also empty a depot's original, if the cache has a link to that.

**A second cause was in the simulated disk.** Both seeds still failed after that fix. A download is renamed from `wanted` into `cache`, and the disk kept that as an unsynced change of `cache`.
A power loss replayed it after the later, synced creation in `wanted`, and so removed another file of the same name. No file system may do that. A sync now makes such an earlier rename leave the name alone.

**Tests.** `a_fault_as_a_damaged_file_is_dropped_leaves_it_wanted` and `a_synced_file_outlasts_an_earlier_move_of_its_name_to_another_folder`.

**Cost.** A read that finds damage waits for the sync of a folder, or for three the first time in an open.

**A sibling,** in seed 1685. A kill left both the damaged copy and the renewed want. The next sync saw the copy and dropped the want, and a power loss then took the copy, whose folder had never been synced.
That folder is now synced first, which costs one sync for each wanted file that a depot has copied in. `a_name_stays_wanted_until_its_copy_in_the_cache_is_durable` fails without that.
