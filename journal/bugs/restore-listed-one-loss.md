# A restore that stopped listed only its first loss

**Found by** an independent test of restores.

**How it showed.** With three damaged regions it named one, so the operator accepted more than was shown.

**Cause.** The first loss was an error.

**Fix.** The examination gathers all losses, and then stops.

**Tests.** `a_restore_that_stops_lists_every_loss`.

**Cost.** A refusal takes as long as the whole examination.
