# After a second lossy restore, an old delete takes a later capture

**Found by** an independent test of the fixes. Release 0.3.0 and commit 7f1bed1c get it right, so a later change to [resends](../resends.md) caused it.

**How it shows.** A snapshot deletes an id, and is restored and backed up before its tablet resends. The tablet captures that key anew. After a second `--accept-loss`, that capture is in no search, and no write counts as overruled. A snapshot's upsert likewise revives a deleted record.

**Cause.** From reading, `later_writes` takes the repeat behind the first resend for a new admin write, and repeats it behind the second too.

**What was tried.** Nothing yet.

**Test.** `tests/faults/office/second_loss_repeats_an_old_delete_over_a_later_capture.py` is expected to fail.
