# One cut kept a tablet on a slow node

**How it showed.** In the load run with faults, one client of 1,500 missed the limit of 300 s. Since uploads had been [shortened](overlap-made-replies-late.md), the median drain had gone from 221 to 226 s of link-up time, and the slowest from 247 to 267 s.

**Cause.** A trace of every request of 400 real clients showed it. The three slowest were among four that still uploaded to the slow writer, long after it had stood aside.
It had sent each to another node, and the first request there had met a cut or a lost reply. That had the tablet ignore hints to that node for a minute, so it went back, and lost a fifth of its link.
A retry after a cut goes to another URL one time in three, so this could happen after any cut.

The median lost its time otherwise. Handshakes and queues make the link seem slower than it is, so followers started late for about 10 s after each fault.
A model of the run then showed a third fault: a failover gave the slow node's probe its whole second though that had answered 503, and 5 of 3,000 tablets stalled for over 5 s.

**Fix.**

- A hinted URL whose first request was cut is probed, and followed again if it is healthy.
- A follower starts early by as much as the cloud confirms quicker than 0.3 s.
- After a probe that fails, the next URL is asked at once. One that has said it is unhealthy is asked last.

| The model, on 30,000 seeds that nothing was chosen on | Mean drain | 99.9% | Slowest | Over 297 s with their cuts | Stalls over 5 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 226.5 s | 256 s | 271 s | 12 | 29 |
| after | 221.0 s | 241 s | 252 s | 4 | 3 |

So even in the model, about one run in six has a client whose cuts alone take it past the limit.

**The real run still failed.** It was made once with the fix, on a release build, at a load average of 50 to 70 on 32 cores. Two clients missed the limit, and every capture was read back. The median drain took 232 s and the slowest 267 s.
The driver was short of CPU: its timers were 139 ms late at the 99th percentile, and 15 s in all, against 4 ms and 2 s in the run before. A timer that is over 20 ms late costs its link that time.
That may be all of the difference from the model, but it isn't shown. Even the run's calmest stretches filled 93% of the links, as before the fix. The cloud confirmed more slowly than in the model, which leaves less of the early start.
An earlier run of 400 clients, for the trace, was ended part-way when a hang-up signal had killed its two paused nodes.

**On a quiet machine it failed too,** by one client. The timers were 4 ms late, and the median drain took 223 s, against the model's mean of 221 s. The next to last client drained a few seconds before the limit.
The last was uploading at its link's full rate to the end, had met no lasting error, and had 64 captures left, which is about 4 s.

How long its link was down can't be had from the seed: one generator draws its cuts and its lost replies, so each cut after the first depends on how many replies came before. The report has no row for each client either.
No client had more than 266 s of link-up time, so that link was down for 29 s at least. A sender with no overhead needs 200 s, and would miss only if its link were down for 95 s, which happens to about one link in a hundred million.
So a better sender could almost surely have met the limit. The slowest client's 266 s is 13 s more than the next's, and more than any of the model's 30,000. Nothing says that it is the one that missed, nor why it was slow.

In the model, seeds 5422, 8744 and 22553 of the first 30,000 miss the limit. Each has a link that is down for over a minute, and loses 35 to 46 s more. Timing was left alone, as each change under "What failed" cost more than it gained.
`so_does_one_whose_link_is_down_for_over_a_minute` plays the first, and is expected to fail.

**What failed.**

- Following a hint again without a probe sent a second upload to a node that is out of reach, which a test forbids.
- An early start of 0.2 s whatever the cloud's speed gained as much. But with slow confirmations, stalls over 4.65 s rose from 45 to 72 in 24,000, and one of the stall test's tablets passed 5 s. With none for three replies after a cut, three did.
- Lowering the speed more slowly gained 4 s, but would follow a link that really slows down too late.
- Fewer detours after a cut gained under 1 s, and would be slow to get past two lost nodes.

**Tests.** `every_tablet_drains_within_the_limit_and_would_on_the_unluckiest_link` failed before. `a_url_whose_trial_was_cut_once_is_tried_again_if_it_answers_a_probe` is of the new rule.

**Cost.** Up to three probes after a hinted request that is cut.
