# A tablet that had seen its region empty got no first download

**How it showed.** A tablet synced before its region was imported. It then took the import as one step: it ignored `first`, passed over its bundle if it had uploaded a capture, and found nothing with `complete: true` until the last byte.

**Cause.** Both the cloud and the tablet take a download for a first one only if the tablet holds no version.

**Fix.** A tablet gives up its version when a poll or a bundle leads to 1,000 times its records, and at least to 1,000. It then polls again. That is the state of a tablet that has lost its index, so 0.4.0's nodes serve it.

**Options that lost.**

- Never naming an empty version in a poll. The cloud would never find the tablet in step, nor hold its polls.
- Doing so only for a version with no records. That was the first fix, and one shared capture before the import undid it.

A first download can't use the reserve, and brings the deletes of the earlier records only with its end. So a version with records is given up only if the disk has room for two bytes a dimension and 256 more, for each new record.
Otherwise the import comes as ordinary steps, as it does for an empty region on a disk that is short of space.

**Tests.** `a_tablet_that_has_seen_its_region_empty_gets_its_first_records_first`, `tests/faults/tablet/tablet_enrolled_ahead_of_the_import_searches_nothing.py`, and `one_shared_capture_spoils_the_first_download.py` beside it.

**Cost.** One more poll, and the tablet names no version of the region until the download ends.
