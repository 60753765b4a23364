# A wrong calendar shuffled the audit

**How it showed.** A tablet was enrolled while the calendar was ahead, and then revoked. The audit, which is oldest first, listed the revocation first.

**Cause.** Each round of copying sorted its events by their calendars' dates.

**Fix.** They are sorted by the store's time. A slot has that already, and a note gains it at its end. Rounds that are stored stay as they are.

**Test.** `the_audit_lists_writes_in_their_order_whatever_the_calendar`, which failed before.

**Cost.** Seven bytes in a note.
