# A restore of an older backup took a promoted capture from its tablet

**How it showed.** An independent test of the operator's tools restored a backup of 11 days with the lost store. That undid a promotion, and the tablet no longer found its own capture.

**Cause.** The tablet kept a promoted original only for as long as a rollback reaches, though a restore reaches 30 days.

**Fix.** It keeps it for 30 days.

**Test.** `tests/faults/office/restore_of_an_older_backup_takes_a_promoted_capture.py`.

**Cost.** By arithmetic, about 200 MB more on a tablet whose 5,000 daily captures of 384 values are all promoted. A full disk still drops them early. After that, or with a backup of over 30 days, the capture is missing until its promotion is repeated.
