# Open: an app that suddenly takes much memory is killed beside outlines

**How it shows.** A capped tablet has outlines. Its app takes 35 MB, and two seconds later 150 MB at once. The kernel kills the process.

**Cause.** Outlines are on the heap, so the kernel can't evict them. Upkeep keeps them until only 120 MiB is left, and looks once a second. An app that takes the rest between two looks is killed.

**Options, none of which was tried.**

- **A wider margin** only moves the limit, and under a cap of 1 GB it would cost the outlines a plane.
- **A mapped file** could be evicted, which removes the cause. It takes 412 MB more of a disk that is over its target, and searches would have to check what they read from it.
- **`MADV_FREE`** lets the kernel take the pages, but it turns them to zeros under a running search, and may tear an outline.

**Test.** `tests/faults/index/app_that_takes_150_mb_is_killed_beside_outlines.py`, by hand, as it needs a memory cgroup.
