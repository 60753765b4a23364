# A bucket's URL with one slash became a local folder

**How it showed.** Python's `pathlib` turns `s3://bucket/x` into `s3:/bucket/x`. A node then confirmed captures into a folder named `s3:`, and `backup` and `verify` reported success while the bucket stayed empty.

**Cause.** Anything without `://` was a path.

**Fix.** A path is refused if any part of it starts with `s3:` or is a scheme with its colon. That also covers a URL that was made absolute. Repairing the URL was the other option, but a store that
had already grown in such a folder would then seem to have vanished.

**Test.** `a_url_that_has_lost_a_slash_or_is_no_buckets_is_never_taken_for_a_folder`.
