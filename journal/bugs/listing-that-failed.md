# A listing that failed passed for an empty one

**Found by** an independent test of restores.

**How it showed.** S3 answered one listing with 200 and an `<Error>`. A backup then lacked a region's blobs or a revocation, and a restore lacked uploads. Each exited 0.

**Cause.** The S3 library parses any XML as a listing with no entries, and takes a page with no token for the last.

**Fix.** The transport requires the root `ListBucketResult`, and a token if the page is truncated. Anything else is a broken transfer, and is repeated.

**Tests.** `an_answer_that_is_no_whole_listing_does_not_pass_for_an_empty_one`.

**Cost.** Each page is parsed twice.
