# A cleaned cache kept a node from restarting

**How it showed.** A job that removes old files took the cache's mark. At its next start the node said that the folder had a stranger's files.

**Cause.** Without the mark, a node knows its own files by their names. That list lacked `sightings`, which came later than the mark.

**Fix.** The list has that file and its draft.

**Test.** `tests/faults/operations/cleaned_cache_keeps_a_node_from_restarting.py`.

**Cost.** None. A new kind of file in the cache must be added to the list.
