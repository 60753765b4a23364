# One lost slot closed the cloud for good

**How it showed.** An independent test of restores: a region lost its newest slot, which had been published. The 503 named `restore --accept-loss`, and that refused the store as not whole.

**Cause.** The restore required each publication to be no further than its log, whatever the operator accepted.

**Fix.** With `--accept-loss`, such a region goes back to the last edition that its log bears out, and the restore names the lost slots. The audit goes back with it. If no such edition is kept, the refusal stays.

**Test.** `accepting_the_loss_of_a_published_slot_opens_the_cloud`.

**Cost.** What only those editions had is given up, though tablets send their own writes again.
