# A damaged floor stopped its log

**How it showed.** An independent test of the cloud found it in 0.3.0: one flipped bit in a log's newest floor kept any node from opening that log.

**Cause.** The floor was kept in one object, and nothing stood in for it.

**Fix.** The slots that a collection has left show its floor. If they have a gap the error stays, since a slot before the gap may be a kept one or the work of a paused writer.

**Test.** `every_log_goes_on_though_its_newest_floor_is_damaged`.

**Cost.** None.
