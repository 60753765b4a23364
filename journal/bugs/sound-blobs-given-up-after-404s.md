# Seconds of false 404s had sound blobs given up

**Found by** an independent test of [an earlier fix](hasty-repair-gave-up-sound-blobs.md), and confirmed by a developer's test.

**How it showed.** A bucket answered 404 for sound blobs until upkeep looked again, or while a write was being published. The next version did without them, and a valid rollback then failed for good.

**Cause.** Two 404s counted as proof of a loss. No pause between them can be long enough.

**Fix.** A repair also lists the region's blobs. While the store lists one that it doesn't find, that stays a suspect [unless it can be made again](listed-blob-was-not-made-again.md), and what needs it gets 503 with its name.

**Test.** `a_minute_of_404s_for_sound_blobs_costs_no_version_and_no_rollback`.

**Cost.** One listing for each missing blob. A store that lists a lost blob for good holds its region up until the operator puts the object back or deletes it. One that hides a blob from listings too has lost it, as far as any node can tell.
