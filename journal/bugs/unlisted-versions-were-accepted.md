# A node accepted a bucket that kept erased records

**Found by** a review of the journal.

**How it showed.** A bucket with suspended versioning, whose only versions were of deleted objects, was accepted with a warning if the node couldn't list its versions within 30 s. A test asserted that.

**Cause.** Without the listing such a bucket can't be told from a clean one, and the node guessed that it was clean. A listing that did succeed also turned off the later check for versioning that is switched on again.

**Fix.** A node refuses such a bucket unless a whole listing shows no version. The look at each current object, which stood in for the listing, is gone.

**Tests.** `a_bucket_is_refused_if_all_its_objects_with_versions_have_been_deleted`.

**Cost.** A bucket that has ever had versioning needs `s3:ListBucketVersions`, or `--allow-versioning`. Each start lists it to the end, delete markers included.
