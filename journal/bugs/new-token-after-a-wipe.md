# A kill made a wiped tablet forget its new token

**How it showed.** A wiped tablet was opened with a new token and a bundle, and killed. From then on it said `wiped`, and skipped the bundle in silence, until it could reach the cloud.

**Cause.** The open saved the token at once, and left the change of state to upkeep. At the next open the token was no longer new.

**Fix.** The state is saved first.

**Test.** `a_wiped_tablet_takes_a_bundle_with_its_new_token_wherever_that_is_killed`.

**Cost.** One more save at such an open.
