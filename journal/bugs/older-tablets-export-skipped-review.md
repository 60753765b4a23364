# An older tablet's export skipped the review

**How it showed.** An independent test of held captures rescued a tablet with `export --device` of 0.4.0, and imported the file into a region that holds. Another tablet found the unreviewed capture.

**Cause.** That export has the bytes of a region's, so [the check of its fields](imported-captures-skipped-review.md) passed it.

**Fix.** If the region holds, and every id is under an enrolled tablet's name, the command looks the ids up. It asks for `--share-captures` at the first that is no record. A row that gives a held capture other content passes, as that is how the office corrects one, and it needs `--overwrite`.

**What is left.** Such a file still passes if the cloud doesn't know its tablet, if other rows are added, or with `--overwrite` if it has only corrections. Its bytes are then those of a file that the office may have written.

**Test.** `tests/faults/writes/older_tablets_export_skips_review.py` and `test_tablets_rows_pass_a_review_unasked_only_as_records_or_corrections`.

**Cost.** A file of nothing but promoted captures needs the flag in another region that holds. In its own, it is read twice more and its records are fetched once. Any file whose first id has a `/` costs a request for the status.
