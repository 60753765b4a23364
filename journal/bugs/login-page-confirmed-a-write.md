# A gateway's login page confirmed a write

**Found by** an independent test of the clients and connectors.

**How it showed.** One PUT to the bucket got 200 with a page of HTML and an `ETag`. The upsert was confirmed, no read found it, and the next write closed the cloud. Release 0.3.0 does the same.

**Cause.** The S3 library takes any success with an `ETag` for a stored object, and web frameworks give each page one.

**Fix.** An answer to a PUT that has a body counts as a broken transfer, unless that is the XML with which a few stores name the call. The write is then read back or repeated, as after any failure.

**Tests.** `a_gateways_page_with_a_tag_does_not_pass_for_a_stored_object`, and `tests/faults/cloud/login_page_before_the_bucket_confirms_a_write.py`.

**Cost.** None. An empty 200 with an `ETag` can't be told from the store's own answer.
