# `enroll --from` took a tablet for the header

**How it showed.** An independent test of clients and files found it: in a list that began with `tablet-1`, that tablet was not enrolled, with exit 0.

**Cause.** Digits were ignored in every heading, so `tablet-1` passed for `tablet`.

**Fix.** Only the headings of regions may be numbered.

**Test.** `tests/faults/clients/roster_takes_a_tablet_for_its_header.py`.

**Cost.** None.
