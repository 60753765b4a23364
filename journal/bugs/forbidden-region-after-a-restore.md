# Captures were dropped when a restore undid a reassignment

**How it showed.** A store went back to before a tablet was assigned to a region. The tablet never sent that region's captures again, and showed nothing pending.

**Cause.** The cloud answered the question for the marks with 403, and the tablet took that for "there is nothing to ask".

**Fix.** A 403 counts as a reply in which no stream has a mark. The writes are pending again, the sync reports the refusal, and they go up once the tablet is assigned there.
A 401, which was swallowed in the same place, now leaves the question open, and sets `revoked` as a poll's does.

**Tests.** `captures_wait_while_a_restored_cloud_has_forgotten_their_regions_assignment` and `a_refusal_that_only_an_upload_meets_shows_as_revoked`.

**Cost.** Until an operator assigns the region again, the tablet's syncs end with `Unauthorized`, and it asks every few seconds.
