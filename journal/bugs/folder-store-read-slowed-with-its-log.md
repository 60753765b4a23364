# A read from a folder store slowed with its log

**How it showed.** Once every answer looked for slots behind a gap, a read took 29 ms at 2,863 slots, in an unoptimised build. No release has this.

**Cause.** A bucket lists from an offset. The folder left that to the library, which read every file's metadata and then dropped the earlier ones. It also swept the folder for drafts each time.

**Fix.** The folder lists from an offset itself. It still reads every name, as a folder has no order.

**Test.** `a_listing_from_an_offset_looks_at_no_earlier_file`.
