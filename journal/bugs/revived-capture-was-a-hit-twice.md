# A capture that a restore revived was a hit twice

**How it showed.** In the simulator, a region's deletion ended a capture, and the store then went back to before that. The tablet searched the capture again. After a passing read error of its log, a search returned it twice.

**Cause.** The ended capture was still in the index, marked as stale, so the revived one was put in the memtable. Comparing the index with the table afresh found it live, and showed the index's copy too.

**Fix.** That comparison drops from the memtable what it finds in the index, as a flush does.

**Test.** None in the project. The simulator's seed failed before the fix and passed after it. A field test with those steps passed without the fix, and was dropped, so the cause is from reading the code.

**Cost.** One more pass over the memtable at each such comparison.
