# A rollback or a restore undid a recoding

**Found by** an independent test of `--recode`. No release had it.

**How it showed.** After a rollback to before the command, or a restore of an earlier backup, tablets downloaded the coarse codes again, and the status said nothing.

**Cause.** A rollback takes back the bits that the undone writes called for, and spared an operator's request only while that was under way. A restore carries logs over, and the request is in an edition.

**Fix.** A snapshot keeps the version at which the operator asked. A rollback past that keeps the codes, and encodes the records that it brings back again. A restore asks again if the lost store has a later request.
A rollback that does take bits back now tries the region in the same version, since the undone writes may only have brought the trial about.

**Cost.** Such a rollback reads all the originals, and such a restore encodes the region. Without the lost store nothing knows of the request, so the operator repeats it.

**Tests.** `rollback_undoes_a_recode.py` and `restore_undoes_a_recode.py` in `tests/faults/answers`, and `a_rollback_past_finer_codes_leaves_none_too_coarse_even_of_the_records_that_return`.
