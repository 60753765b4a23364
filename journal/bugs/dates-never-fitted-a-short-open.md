# The dates of many opens never fitted into a short one

**Found by** an independent test of [the dates](../dating-opens.md). Release 0.3.0 has none, and got this right.

**How it showed.** After 300 offline opens under a calendar that was 5 s fast, one sync of 10 KB in each open uploaded nothing.

**Cause.** A survey looked up every undated open before it recorded any date, and forgot the answers at a close. It also forgot its last statuses once it had gone on to the dates.

**Fix.** The journal keeps both after each request. A survey asks again about the oldest 16 opens, and about those that a request with no reply may have dated. More dates in each request had not helped.

**Tests.** `tests/faults/tablet/dates_never_fit_a_short_open.py`, and `small_syncs_in_short_opens_add_up_to_the_dates_of_hundreds_of_opens`.

**Cost.** One save of the journal for each request about dates after the first.
