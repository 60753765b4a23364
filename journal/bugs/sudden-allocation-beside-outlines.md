# An app that suddenly took much memory was killed beside outlines

**How it showed.** A capped tablet had outlines. Its app took 35 MB, and two seconds later 150 MB at once. The kernel killed the process.

**Cause.** Outlines were plain heap, which the kernel can't take. Upkeep kept them until only 120 MiB was left, and looked once a second.

**Fix.** [Their memory is offered to the kernel](../outlines.md#letting-the-kernel-take-them), which takes it as it does the page cache. A reader checks each outline after it has used it, and scores the row in full if a page has gone.

**Tests.** `the_kernel_can_take_the_outlines_from_under_a_search_which_still_finds_its_hits`, `a_record_whose_outline_is_torn_by_a_lost_page_is_found_with_or_without_a_filter` and `outlines_that_a_search_or_a_copy_finds_lost_are_derived_again`.
`tests/faults/index/app_that_takes_150_mb_is_killed_beside_outlines.py` does it in a real memory cgroup, by hand.

**Cost.** Two bytes an outline, which is 4 MB on a full tablet, and no disk. After a loss, searches are slower until upkeep has derived the outlines again.
