# A repeated retrain got two different answers

**How it showed.** In the simulator a retrain answered with epoch 1, and a late copy of it with epoch 2.

**Cause.** No log orders a retrain's copies. One that was under way beside the first, and ended after another retrain, answered with the newest epoch and stored that over the first answer.

**Fix.** A request that is in no log gets its claim only with its answer, by create-if-absent. A copy that loses gives the winner's success.

**Test.** `a_paused_copy_of_a_retrain_replaces_no_answer`, which failed before.

**Cost.** One write less for such a request, and three reads more.
