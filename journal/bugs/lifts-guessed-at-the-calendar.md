# Writes lost to older ones, as lifts guessed at the calendar

**How it showed.** The simulator's seed 631 restored an old disk, corrected a key between two jumps of the calendar, and lost the confirmed correction. Independent tests of tablets' writes showed a lost tablet that had never synced beating its replacement, and a synced folder losing to another's fast calendar.

**Cause.** A lift needed a sign of a wrong calendar at the sync, took a first survey for one, and could only raise times.

**Fix.** [Each open is dated](../dating-opens.md) by measuring its clocks.

**Tests.** `crates/field/tests/field/writes/order/dates.rs`, and `tests/faults/office/fast_calendar_undoes_repeated_deletes.py`. The simulator's races demand the order of real time wherever a clock can tell it.

**Cost.** About 12 bytes with each add in the log, a save of the journal at each open, and a listing in the store for a survey that has opens to date. A wrong calendar takes one more request and one small object for each such open.
