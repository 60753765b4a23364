# A slow moment on the link put off the next failover

**How it showed.** With three real nodes paused in turn, 24 draining tablets had 10 to 18 stalls over 5 s, and up to 11.3 s, though late replies no longer counted.

**Cause.** A log of each connection showed it. When a paused node comes back, the two uploads that were given up drain through the same link, for up to 4 s.
The live upload was then late, and was copied, which made it later. The allowance that this taught, of up to 9 s, applied to the next lost node too.

**Fix.** A late upload's own node is probed beside the others. If only they answer, it is left whatever the allowance. While it answers too, nothing is copied for 5 s.
Probing twice a second used 71.6% of the modelled link, and about once a second 72.3%.

**Test.** `a_link_that_was_slow_for_a_moment_does_not_put_off_the_next_failover`, which waited 6.8 s before.

**Cost.** The modelled link was used to 73.5% before. The real run still had 4 stalls over 5 s, and up to 7.5 s, mostly where the next node was lost while those uploads drained.
Closing a connection doesn't take back what it has sent.

**What else failed.** In the model, 590 of 2,000 tablets with every URL stall for over 5 s. The stall is a request's own time, then the wait that shows that its reply is late, then its copy's confirmation.
Each way to shorten those costs more of the link than the test's bound of 70% leaves, and none brings the worst under 5 s:

| Change | Over 5 s | p99 | Worst | Link used |
| --- | ---: | ---: | ---: | ---: |
| none | 590 | 6.3 s | 7.7 s | 72.3% |
| requests of 1.5 s, and not 2 | 293 | 5.9 s | 8.0 s | 69.4% |
| requests of 1 s | 44 | 5.2 s | 6.7 s | 66.6% |
| a reply is late after 0.8 s, and not 1.1 | 647 | 6.5 s | 7.6 s | 70.2% |
| both | 91 | 5.5 s | 6.6 s | 63.1% |
| probes start 0.3 s sooner | 646 | 6.6 s | 8.3 s | 70.8% |

The cause was in the pacing: see [overlap-made-replies-late.md](overlap-made-replies-late.md).
