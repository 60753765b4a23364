# Backlogs froze behind nginx

**How it showed.** An independent test of clients and files found it in 0.3.0: 17 of 18 tablets stood still for 20 s at a time.

**Cause.** A node reads no further while three uploads of a stream are unanswered. On a fast link the tablet's window reached past that, and nginx sends no more of a request once a write has blocked after the reply began.

**Fix.** A tablet sends nothing past its third unanswered upload.

**Test.** `tests/faults/clients/backlog_freezes_behind_nginx.py`.

**Cost.** None.
