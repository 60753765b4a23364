# Held polls took every open file

**Found by** an independent test of the cloud at its limits.

**How it showed.** A node had the open files that the manual asks for, and 250 idle tablets of eight regions each. Three of four checks of `/healthz` got no answer in 10 s, and a third of the tablets missed a delete.

**Cause.** A tablet holds a poll for each region, each on its own connection. The node closed only idle connections to make room, and stopped accepting when it had none.

**Fix.** A node holds polls only while a quarter of its files are not in use, and otherwise answers them at once. If other requests then need those files too, it closes the oldest held polls.
A tablet whose polls come back unheld three times in a row skips its burst of 30, and asks every 5 s. Only closing held polls would not have done: their tablets return at once, and would evict each other for ever.

**Tests.** `held_polls_leave_files_free_and_give_theirs_to_other_requests`, `a_cloud_that_holds_no_poll_gets_no_burst_of_them`, and `tests/faults/cloud/held_polls_take_every_open_file.py`.

**Cost.** At such a node some regions' changes take up to 5 s, and a poll every 5 s costs its tablet 8 MB a day. One poll for all of a tablet's regions would end that, but needs a new message.
