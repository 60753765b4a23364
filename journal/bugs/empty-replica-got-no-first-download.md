# A tablet that had seen its region empty got no first download

**How it showed.** A tablet synced before its region was imported. It then took the import as one step: it ignored `first`, passed over its bundle if it had uploaded a capture, and found nothing with `complete: true` until the last byte.

**Cause.** Both the cloud and the tablet take a download for a first one only if the tablet holds no version.

**Fix.** A tablet whose version has no records gives it up when a poll or a bundle leads to 1,000 or more, and polls again. That is the state of a tablet that has lost its index, so 0.4.0's nodes serve it.

**Options that lost.** Both were reasoned through, and not built.

- Never naming an empty version in a poll. The cloud would never find the tablet in step, nor hold its polls.
- Doing the same for a version with a few records. A first download leaves room for captures and can't use the reserve, so on a small disk the deletes of those records would stop. Such a tablet still takes an import as ordinary steps, and so does an empty one that is short of space.

**Tests.** `a_tablet_that_has_seen_its_region_empty_gets_its_first_records_first`, and `tests/faults/tablet/tablet_enrolled_ahead_of_the_import_searches_nothing.py`.

**Cost.** One more poll, and the tablet names no version of the region until the download ends.
