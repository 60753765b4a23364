# The names of former regions fill small syncs

**Found by** the author of [the fix for their witnesses](surveys-reply-outgrew-small-syncs.md).

**How it shows.** A tablet has had 400 first regions with names of 60 bytes. Syncs of 10 KB then send and install nothing. A larger `max_bytes` works.

**Cause.** Every reply names all the tablet's write regions.

**Options.** Leaving out the witnesses was built, and is enough for 130 names of 12 bytes. The cloud can't shorten the list unasked: a tablet makes a new survey whenever it changes, and sends no add to a region that it lacks.
A tablet could name the list that it has by a hash, in each poll and upload. But a new image would still need the whole list once, so that must also come in pages which outlast a close. That was not built.

**Test,** expected to fail: `tests/faults/tablet/former_regions_names_fill_small_syncs.py`.
