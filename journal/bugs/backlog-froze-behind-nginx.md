# Backlogs froze behind nginx

**How it showed.** An independent test of clients and files found it in 0.3.0: 17 of 18 tablets stood still for 20 s at a time.

**Cause.** nginx sends no more of a request once a write has blocked after the reply began, as happens on a fast link. The tablet waited 20 s, and the first answers of its next stream cleared its doubt of streams.

**Fix.** A stream has stalled after 3 s if its link could have carried a MiB meanwhile. If it had worked before, the tablet goes on with separate requests for a while. We first kept the tablet's window within the three uploads that a node reads. The script still failed, so we took that out: one long upload is probably enough to block a write.

**Test.** `tests/faults/clients/backlog_freezes_behind_nginx.py`.

**Cost.** Behind nginx, each new try of a stream on a fast link can still lose 3 s.
