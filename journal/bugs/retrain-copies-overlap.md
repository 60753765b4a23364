# Two copies of one retrain trained two epochs

**How it showed.** In the simulator, a retrain answered epoch 1, and a late copy of the same request answered epoch 2.

**Cause.** A copy checked that no epoch had been trained since the request first arrived, and only later read the epoch to build on. Another
copy could finish in between.

**Fix.** Training is told which epoch it is to replace, and compares that with the very slot that it appends to. Every copy answers with
the epoch that followed that one.

**Test.** `a_copy_of_a_retrain_that_another_overtakes_trains_no_second_epoch`.

**Cost.** None.
