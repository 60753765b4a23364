# A lost reply lets a restore share a held capture

**How it showed.** An independent test of the fixes of resends and dates found it: after one lost reply to an upload, a lossy restore shared that capture.

**Cause.** By reading, `ask_what_arrived` in `crates/sync/src/upload.rs` doesn't set `asks_mode`, so the tablet never learns that it was held.

**It is open.** No fix has been tried yet.

**Test.** `tests/faults/office/lost_reply_lets_a_restore_share_a_held_capture.py` is expected to fail.
