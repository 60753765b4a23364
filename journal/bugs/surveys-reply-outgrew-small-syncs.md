# A survey's reply outgrew small syncs

**How it showed.** An independent test of the core reassigned a tablet to 130 regions in turn. Syncs of 10 KB then sent and installed nothing.

**Cause.** The reply had a witness for every region that was ever the tablet's first.

**Fix.** It has those of the assigned regions, and of eight more that were written last.

**Test.** `tests/faults/tablet/surveys_reply_outgrows_small_syncs.py`.

**Cost.** Such a tablet can't prove that an older former region's log has gone back. The regions' names still take their bytes.
