# A write that came back undid a later one that was absent

**How it showed.** One segment was missing while the app wrote a key of it again. At a later open it was back, and the next was missing. The old write was logged
again, and replaced, revived or deleted the newer capture for good. An independent tester of the tablet found it.

**Cause.** The newest write that the table had for a key was taken for its last. And a delete that uploads had passed was owed again whenever the add after it was absent.

**Fix.** While writes are absent, the key of each new write joins the list of what they miss. So one that comes back knows of a later write to its key, even if that is
absent in its turn. The ledger also notes each unsent delete that an add has replaced.

**Test.** `a_write_that_comes_back_undoes_no_later_one_that_is_absent_in_its_turn` and `a_later_segment_that_is_lost_holds_up_no_capture_that_comes_back`.

**What lost.** The first fix held back all that returned while such a later write was absent. An independent tester of it showed that one lost file then kept 50 sound captures
from the feed for good. A later write that the ledger never saw, as just before a kill, is still not known.

**Cost.** Up to 40 bytes of disk for each write while others are absent.

**Later.** An independent tester of these fixes found a stepped-over delete that the app had repeated. It was owed again whenever the repeat was absent, and erased a later record. The ledger now
notes it as replaced once the repeat is confirmed: `a_delete_that_was_repeated_is_not_sent_when_its_repeat_is_absent`.

Another such tester deleted the key again and added it, and had those two go missing before they were sent. The first delete was then owed again, and erased the saved capture. The ledger now notes every
stepped-over delete as replaced once its key has a later add: `an_owed_delete_ends_no_correction_that_is_absent_in_its_turn`.
