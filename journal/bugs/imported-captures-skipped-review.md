# An import shared captures that were unreviewed or deleted

**How it showed.** A tablet's captures were rescued with `export --device`, and imported into a region that holds. Every other tablet got them. An export of the feed also brought back all 6 deleted captures of 10. Neither command said so.

**Cause.** An import makes records, and took a capture for one. A tablet's export didn't differ from a region's at all.

**Fix.** A tablet's export has the feed's field `time`, as null. A row with a capture's id and just those fields is refused without `--share-captures`, whatever the format and `--payload-fields`.

**What was passed over.** A mark in Parquet's footer or a first line would be lost when a script saves the rows again. Asking the cloud whether an id names a tablet fails in a new cloud, which is where a rescue goes, and would refuse a region's own export.

**Test.** `whatever_an_add_or_an_upsert_accepts_comes_back_from_its_export` and `tests/faults/office/rescued_captures_skip_review.py`.

**Cost.** Jobs that import captures need the flag. A tablet's export from 0.4.0 or earlier has the bytes of a region's, and has [a check of its own](older-tablets-export-skipped-review.md).
