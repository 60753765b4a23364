# Paced codes left recall low for days or months

**Found by** an independent test of the fix that sent finer codes in slices. No release had it.

**How it showed.** A second import showed a region's weak directions. Release 0.5.0 mended them in that version. Now the first import's records waited for their slices, and recall was 0.26 with 93% done.

**Cause.** The pace took no account of what the old codes lose, and a few coarse codes spoil every hard query.

**Fix.** Slices are used only while the measured loss is under 0.045. Otherwise all finer codes go in the version that calls for them. The status gives the measured recall. [The design note](../finer-codes-in-slices.md#when-slices-are-too-slow) shows why no pace could do.

**Cost.** In that case later deletes wait for the download, as in 0.5.0, and a tablet needs room for both copies. While a pass is under way, each trial also scores a few thousand real codes.
A paced `--recode` encodes the region once more at its start, to find the hard records.

**Tests.** `tests/faults/answers/paced_codes_leave_recall_low_for_days.py`, `a_large_region_whose_recall_is_too_low_gets_its_finer_codes_in_that_version` and the two tests after it.
