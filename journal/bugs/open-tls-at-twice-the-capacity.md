# Overloaded nodes take minutes to reach their capacity

**How it shows.** At five times their capacity, [two nodes](../seats-and-appointments.md#on-real-processes) confirmed an eighth of it in the first minute, and all of it from 90 s on. Later it fell by half. Tablets of 0.4.0 got 70% at best.

**Cause.** The first minutes go to handshakes, surveys and downloads, which need no seat. The later fall is not explained. A tablet of 0.4.0 takes each refusal for a poor link, and sends short uploads.

**What was tried.** Seats ended the refusals of polls, and the handshakes that were spent on those. With no queue of handshakes, or with a shorter one, less was confirmed.

**Test.** None. It is a ratio of real processor time, so only runs on cores of their own can show a fix.
