# A capture was overwritten, and no conflict was listed

**Found by** an independent check of clients' records. A test of the known issues found the last two forms.

**How it showed.** A replacement synced once, and then captured a key that the lost tablet had used. The first capture was held, or its record had yet to be downloaded. Nothing was listed. Nor was it if the second folder was cut off after its upload, or ran 0.4.0.

**Cause.** Only the second folder asked, and only about slots since its last contact. That contact tells it the highest time, and none of the keys.

**Fix.** [The cloud finds two such adds in its log](../clashing-adds.md).

**Tests.** In `tests/faults/writes`: `replacement_overwrites_a_held_capture_unlisted.py`, `replacement_overwrites_a_record_during_its_download.py`, `cut_off_tablets_conflict_is_never_listed.py` and `older_tablets_conflict_is_never_listed.py`. Also `two_adds_are_listed_though_neither_folder_ever_asks`.

**Cost.** That note has it.
