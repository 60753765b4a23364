# A correction loses once a fast store's times have come

**Found by** an independent test of the fix for uncounted outages. That fix didn't cause it, and release 0.3.0 gets it right.

**How it shows.** A cloud's first node had a fast calendar, and was later set right. A tablet is replaced, and its replacement corrects one of its captures offline, sooner after that capture than the store leads. If the replacement syncs after the capture's time has come, the correction loses, and is counted as overruled. If it syncs before that, it wins.
It takes no outage, and the tablets' calendars are right. It was shown with leads of 20 s and 100 s, and also with the node set right before both writes.

**Cause.** From reading, `agreed_time` follows the store only while the name's highest time has yet to come. After that the open is dated by the true time, which is below the time that the store gave the earlier capture. The region logs no `Lead` for that capture, as it was not ahead of the store's own time.

**What was weighed.** An open could pass the highest time whenever the store's lead would put it there. But the store stays ahead for good, while its names return to the true time. A lost tablet would then always beat a replacement that wrote within that lead of it, which is [the bug that this rule mended](store-began-under-a-fast-calendar.md).
Undoing that rule would bring back a loss of the same kind, so it stays. A fix needs the survey to say by which of the two clocks the highest time was given, such as by the store's time of its slot.

**Outcome.** The correction still loses. [The conflict is listed](../listing-conflicts.md), and the correction can be read.

**Test,** which accepts that: `tests/faults/tablet/correction_loses_once_a_fast_stores_times_have_come.py`.
