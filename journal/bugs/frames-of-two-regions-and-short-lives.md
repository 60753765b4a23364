# Frames stayed too long with two backlogs, or in a short-lived app

**How it showed.** At 64 kbps and 1,536 dimensions, with a cut every 1.2 s, no capture arrived if two regions had backlogs. Nor did any if the app was opened anew for each stretch of the link.

**Cause.** The tablet remembered one cut request, and the other region's reply erased it before it could shorten anything. And each open began again with frames of eight writes.

**Fix.** Cuts are remembered by region. Frames have at most 4 KB until the first reply since the open.

**Test.** `two_backlogs_drain_though_only_one_capture_fits_between_two_cuts` and `a_backlog_drains_though_each_life_of_the_app_carries_less_than_eight_captures`.

**Cost.** A few more envelopes in the first request after an open.
