# The audit missed some reassignments

**How it showed.** An independent test of the operator's tools: a `reassign` that only added `--drop-first` or `--first` was not listed, and `--region` missed tablets that had it second, or had left it.

**Cause.** Only an edit of the device made an entry, which named only its new first region.

**Fix.** Any reassignment that changes something makes an entry. The new field `other_regions` has the device's other regions and those that it lost.

**Test.** `every_reassignment_is_listed_with_all_the_regions_that_it_concerns`.

**Cost.** Two optional fields. What a node of 0.3.0 logs or copies lacks them. An entry for only those options names the regions that the device has when the entry is copied.
