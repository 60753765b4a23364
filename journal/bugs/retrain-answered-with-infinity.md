# `retrain` blamed the cloud's answer for a region of copies

**How it showed.** An independent tester of the core added varied vectors to a region of identical ones. `retrain` failed with "the answer is not from a cellsync cloud".

**Cause.** The old centroids' median distance was nothing, so the factor by which the new ones were worse overflowed. JSON has no infinity, and the client couldn't read the `null`.

**Fix.** The factor is a million at most. The epoch is dropped as before, now with its reason.

**Test.** `centroids_are_worse_only_if_no_trial_gains`.

**Cost.** None.
