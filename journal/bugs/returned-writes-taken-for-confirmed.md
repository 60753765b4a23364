# Captures that came back during a request counted as confirmed

**How it showed.** In the simulator, in two ways. Just after an outage of the log, a capture that searches found was not among the pending ones. And on a full
disk, two deleted captures never reached the feed.

**Cause.** A reply in which the cloud has none of the streams that were asked about puts the last confirmed write just before the first of them. That is right when the
cloud has gone back, and when the earlier writes are absent. But if those came back while the request was out, they were now kept writes below that point, and nothing marked them as
in doubt. The next reply corrected that. Until then they were not pending, a full disk forgot the deleted ones, and a long time offline would have expired the others.

**Fix.** Such a reply confirms no write that is still to be sent. The tablet asks again, now about their streams too.

**Test.** `captures_that_come_back_while_the_cloud_is_asked_about_later_ones_stay_pending`.

**Cost.** None: the second request was made before too. The bug was never released.
