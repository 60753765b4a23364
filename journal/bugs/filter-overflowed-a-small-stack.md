# A filter overflowed a small stack

**How it showed.** An independent test of reported problems: one `match` killed an app whose thread had 128 KiB of stack, and six levels of `$or` one with 256 KiB.

**Cause.** A shard's bitmap takes 8 KiB, and a search kept dozens of them on its caller's stack.

**Fix.** They are on the heap.

**Test.** `the_deepest_filter_runs_on_the_smallest_usual_stack`.

**Cost.** An allocation for each condition in each shard.
