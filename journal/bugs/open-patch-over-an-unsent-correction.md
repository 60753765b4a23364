# A patch overwrites an unsent correction

**How it showed.** An independent test of the fixes of resends and dates found it: after `--accept-loss`, a patch of the old record replaced the payload of a correction that had never been sent. 0.3.0 kept it.

**Cause.** By reading, a tablet with no lost writes sends no `resent`, so `log_in_one_mode` takes all under the floor for resends, and repeats the patch. A patch doesn't set `is_floor_used`, so nothing is lifted.

**It is open.** No fix has been tried yet.

**Test.** `tests/faults/office/patch_overwrites_an_unsent_correction.py` is expected to fail.
