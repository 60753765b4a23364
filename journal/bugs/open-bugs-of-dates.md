# Open bugs of the dates

An independent test of [the dates](../dating-opens.md) found these. Their scripts, in `tests/faults/tablet`, are expected to fail. The first two are new since opens are dated.

| Script | Cause | Tried, or to try |
| --- | --- | --- |
| `dates_never_fit_a_short_open.py` | Under a wrong calendar, a survey looks up and records every undated open, and forgets that at a close. With 300 such opens, one sync of 10 KB in each open uploads nothing. | More dates in each request didn't help. The oldest opens should be dated and saved as their answers come. |
| `new_image_loses_to_an_old_releases_fast_calendar.py` | Once a fast time of 0.3.0 has passed, it looks like a replacement's later write. The loser is counted. | Passing it would let a lost tablet win again. |
| `first_nodes_fast_calendar_lets_a_lost_tablet_win.py` | The store's time starts from the first node's calendar, which so has two votes. | Always following a store that is ahead passed the script, but would put tablets' times above a later restore's floor. |
