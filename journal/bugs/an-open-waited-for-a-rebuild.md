# An open waited for the index of captures, at a low priority

**How it showed.** After `index/` was removed, a tablet with 18,560 captures answered no search for 50 s on a busy machine. The work takes 3 s of processor time.
The promise check found it, run by an independent tester of the core.

**Cause.** Past 32 MB of captures, the open built their index before it returned. It did so on threads that give way to everything else, though no search could run yet.

**Fix.** A tablet leaves the index to upkeep, and reads from the log what the memtable can't hold. A plain index, which may have millions of vectors, still builds it first.
The open's threads, which also install a bundle, now have the caller's priority.

**Test.** `a_tablet_opens_without_waiting_for_its_index_of_many_captures`. The priority has no test, since that would assert a speed.

**Cost.** Until upkeep is done, each search reads the older captures from the log.
