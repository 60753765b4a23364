# A deleted region's name was used again, and held new captures

**How it showed.** An independent test of the fixes found it. The collection said to share, but tablets that were enrolled after the deletion never got each other's captures.

**Cause.** [The fix for late captures](late-captures-of-a-deleted-region-were-shared.md) took every upload that revives a region for a late one.

**Fix.** No tablet has a region when that is deleted. So an upload is late only if its tablet isn't assigned to the region.

**Test.** `tests/faults/office/reused_region_holds_new_captures.py`.

**Cost.** None.
