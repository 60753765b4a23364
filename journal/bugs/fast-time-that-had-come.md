# A new image lost to an old release's fast calendar

**Found by** an independent test of [the dates](../dating-opens.md). Release 0.3.0 got it right.

**How it showed.** A fast tablet of 0.3.0 uploaded two captures and was imaged anew. Its corrections lost if it synced only after the fast times had come.

**Cause.** A survey could tell such a time from a replacement's later write only while it lay in the future.

**Fix.** A region notes each device's highest time that was ahead of its slot's clocks, and when that was logged. An open's writes from then on are dated above it. Earlier ones are not, so a lost tablet still loses.

**Test.** `tests/faults/tablet/new_image_loses_to_an_old_releases_fast_calendar.py`.

**Cost.** Two numbers in a checkpoint for each such tablet. A checkpoint by a node of 0.3.0 drops them, and only a time that is still ahead is then passed.
