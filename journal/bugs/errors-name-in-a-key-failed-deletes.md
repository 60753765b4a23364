# A region named `SlowDown` had its deletes fail

**How it showed.** An independent reading of other software's documents found it. On a mock, each delete of a key with `SlowDown` or `InternalError` took effect and was reported as failed, so that region's collections ended early.

**Cause.** The S3 library searches the whole answer for those words, and the answer lists the deleted keys. Its only setting against that takes one call for each key.

**Fix.** The transport leaves out the names of the keys that were deleted. The library needs only those that were not.

**Test.** `a_delete_fails_by_its_outcome_and_not_by_an_errors_name_in_its_key`.

**Cost.** None.
