# An import starts again while buffers hold its body

**Found by** an independent test of the fixes. Release 0.3.0 does the same.

**How it shows.** At 100 kbit/s, through a proxy nearby, an import of 2 MB starts again every 120 s.

**Cause.** Probably the sockets' buffers take the whole body at once, so the rest of its crossing [passes for silence](large-bodies-never-fitted-a-slow-link.md).

**What was tried.** Nothing yet. The limit could double with each attempt. The script takes minutes, and depends on the kernel's buffers, so CI leaves it out.

**Test.** `tests/faults/clients/import_restarts_once_buffers_hold_its_body.py` is expected to fail.
