# A write that came back undid a later one that was absent

**How it showed.** One segment was missing while the app wrote a key of it again. At a later open it was back, and the next was missing. The old write was logged
again, and replaced, revived or deleted the newer capture for good. An independent tester of the tablet found it.

**Cause.** The newest write that the table had for a key was taken for its last. And a delete that uploads had passed was owed again whenever the add after it was absent.

**Fix.** Writes that come back are held while a write that was made in their absence is absent in its turn, and their segment isn't compacted meanwhile. The ledger notes
each unsent delete that an add has replaced.

**Test.** `a_write_that_comes_back_undoes_no_later_one_that_is_absent_in_its_turn`.

**What lost.** Waiting for any later absent write would let one bad sector keep back every earlier capture that ever met a read error.

**Cost.** If the later segment never comes back, the earlier one stays pending until an empty file is put in the later one's place.
