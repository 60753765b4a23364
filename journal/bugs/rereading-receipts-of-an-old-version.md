# Reading receipts again took a tablet back to an old version

**What went wrong.** A tablet named a version below one that it had shown, in complete answers that had records which it had seen deleted. Two of 3,000 new seeds of the simulator showed it.

**The cause.** A replica that is behind the journal's receipts is not searched. That is what makes a lost index, an old index or an old bundle safe. But a tablet reads all its receipts
again in a new history, or when an add turns up that has missed them, and it did so with its very next step. If that step led to an old version, as the rest of an old bundle or the
first of several packs does, the receipts went back to that version. The replica then looked current.

**The fix.** The receipts are read again with the first step that reaches their version (`Cursor::may_reread_with`). Earlier steps bring records only.
The test is `reading_receipts_again_takes_no_tablet_back_to_the_version_of_an_old_bundle`.

**A wrong guess nearby.** Three seeds left the cloud open although a tablet had been told of a fork, and that was put down to witnesses being saved lazily. The store's trace showed
otherwise: under a retention of seconds, the snapshot had filled the witnessed slot and collected it. Excusing every tablet that had restarted would have hidden a real loss of witnesses.
