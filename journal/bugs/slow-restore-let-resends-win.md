# A restore under a slow calendar let resends win

**How it showed.** An independent test of resends ran `restore --accept-loss` on a machine that was ten minutes slow. A resent capture then undid a repeated delete.

**Cause.** The floor comes from that calendar, and a tablet called no write above the floor resent.

**Fix.** A write that was confirmed before the loss counts as resent, whatever its time.

**Test.** `tests/faults/office/restore_with_a_slow_calendar_lets_resends_win.py`.

**Cost.** None. [Earlier tablets](old-tablets-resends.md) still go by the floor.
