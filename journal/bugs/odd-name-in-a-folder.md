# A file with an odd name stopped nodes

**Found by** an independent test of restores.

**How it showed.** Finder's `Icon` file, whose name ends in a carriage return, kept a node on a folder from starting.

**Cause.** A name that no object can have failed the whole listing.

**Fix.** A folder's listing leaves it out. A bucket's still fails on such a key, inside the S3 library.

**Tests.** `a_file_with_a_name_that_no_object_can_have_is_left_out_of_a_listing`.

**Cost.** None.
