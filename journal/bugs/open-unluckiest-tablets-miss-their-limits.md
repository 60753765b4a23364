# The unluckiest tablets miss their limits

**How it shows.** In the models of a lost node, the worst of 10,000 tablets stalls for over 5 s. The worst of 30,000, whose link is down for 68 s and has 24 faults, takes over 300 s to drain. Nothing is lost.

**What was tried.** Each row changes one constant. [Earlier tries](kept-on-a-slow-node.md) failed too.

| Change | The stall | The drain |
| --- | --- | --- |
| None | 5.14 s | 310.5 s |
| Pauses in a cut of 200, 100 or 40 ms, for 400 | 5.14 s | 309.5, 310, 304.5 s |
| Uploads of 0.8, 1.4, 1.7 or 2.2 s, for 1.1 | passes | 306.5, 307.5, 309.5, 313.5 s |
| A second probe after 400 or 200 ms, for 600 | passes | 310.5 s |
| A heartbeat may be 250 or 150 ms late, for 350 | 5.07 s, passes | 302.5, 313 s |

None meets the drain's limit. Both shorter and longer uploads pass the stall's seed, which suggests that they only deal its luck anew, so none was kept.
The probe after 400 ms was also played on 4,000 other tablets, whose worst stall rose from 4.92 to 5.17 s.

**Tests.** `the_unluckiest_tablet_of_ten_thousand_stalls_for_at_most_five_seconds` and `a_tablet_with_two_dozen_faults_drains_within_the_limit` are expected to fail.
