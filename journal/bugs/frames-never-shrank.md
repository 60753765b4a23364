# No capture arrived if eight didn't fit between two cuts

**How it showed.** At 64 kbps, with a cut every 4 s and 1,536 dimensions, a backlog never moved, though one capture alone went up at once.

**Cause.** Requests shrank after a cut that brought nothing, but never below one frame, and a frame always had eight writes.

**Fix.** Frames have a limit in bytes, which is halved with the requests and grows by a quarter with each reply. A request that a timeout drops counts as cut too.

The first try limited frames by the request's size. That failed an existing test: on a link with a round trip of 5 s the estimate of the speed
falls to its floor, and each exchange then carried one capture where it had carried eight. So only cuts and stalls shrink frames.

**Test.** `a_backlog_drains_though_only_one_capture_fits_between_two_cuts`.

**Cost.** Smaller frames for a few requests after such a cut. A single capture must still fit between two cuts.
