# After a second lossy restore, an old delete takes a later capture

**Found by** an independent test of the fixes. Release 0.3.0 and commit 7f1bed1c get it right, so a later change to [resends](../resends.md) caused it.

**How it showed.** A snapshot deletes an id, and is restored and backed up before its tablet resends. The tablet captures that key anew. After a second `--accept-loss`, that capture is in no search, and no write counts as overruled. A snapshot's upsert likewise revives a deleted record.

**Cause.** The search for the back office's later writes took the repeat behind the first resend for a new admin write. That repeat lies after the second restore, so it was repeated behind the second resend too.

**Fix.** The search leaves repeats out. It finds the admin write itself wherever that came after the resent one.

**Tests.** `a_second_loss_repeats_a_snapshots_write_over_no_later_write`, and `tests/faults/office/second_loss_repeats_an_old_delete_over_a_later_capture.py`.

**Cost.** A repeat no longer stands in for an admin write whose own slot has passed its retention.
