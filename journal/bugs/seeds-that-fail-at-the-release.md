# Eight simulator seeds fail at release 0.2.0

The write path and the restore have been replaced since. These seeds now pass, but they also play otherwise, so that proves nothing by itself.

**How it showed.** The simulator played 30,000 new seeds on the release's code, and eight failed. The three seeds that c35b7ec failed pass.

**Cause.** None is traced, and no fix was tried: they came after the last fix, with no time left to check another. Two look like the [old disk's known bugs](disk-from-before-a-step-over.md), and 825775 is the new report of a missing log.

An earlier build had failed none of 15,000 other seeds. Three of the model's allowances have been narrowed since, but some of these may well be regressions from the last fixes.

| Seeds | What happened | Its direct test |
| --- | --- | --- |
| 820876, 826475 | After outages and an old disk, a deleted capture was shown. | `an_old_disk_brings_back_no_capture_that_was_deleted_or_corrected_while_it_was_absent` |
| 808389 | A tablet came back to its region without its held captures. | `a_lent_tablet_comes_back_to_its_held_captures` |
| 810238 | A restore from beyond the retention brought an ended record back. | The `misdated` tests of restores |
| 802784, 828186 | A sync with a snapshot timed out, and never said `Forked`. | The tests of a store that has gone back |
| 817424 | A collection overtook a restore. | None: the error is a passing one, and the simulator now runs the restore again. |
| 825775 | `verify` went on reporting a log that had been missing. | None: it now reads the log afresh, and the simulator checks it after every outage. |

Each seed gives the same trace with AVX-512 and under an emulated AVX2 processor.
