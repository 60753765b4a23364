# A healthy cloud answered 503 to a write that many others had overtaken

**How it showed.** In the simulator, where a region's state may remember only four requests. By default it takes 1,024 writes that are logged while one is prepared or waits.

**Cause.** A write commits only directly after slots that are known to have no verdict on its request. A request searches the forgotten slots when it arrives.
If the state forgot more before the commit, the commit gave up.

**Fix.** The commit reads those slots, once for its whole group.

**What lost.** Searching outside the commit and queueing again can be overtaken again, without end. Moving the ticket's slot forward would break a
rollback, which compares it with the region's last deletion.

**Test.** `a_write_takes_effect_though_more_overtake_it_than_the_state_remembers`, and `a_write_that_more_slots_overtake_than_a_commit_reads_can_be_sent_again` for the limit.

**Cost.** None until it happens. Then the region's other writes wait for up to 256 slots to be read, 16 at a time. Past that, or if a slot has a verdict on one of
the group's requests, the answer is still a 503, and a repeat goes through.
