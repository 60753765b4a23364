# A pending download kept a wipe away

**How it showed.** A tablet whose disk filled up in mid-download never polled again, so it was never wiped. A long download on a slow link put the wipe off until its request ended.

**Cause.** Only a poll brings the order, and a step was always finished first.

**Fix.** A poll goes beside a step every 30 s, and after any turn that fails on the tablet itself, even if it can't read its own cursor. The poll doesn't go before
the step, as it would then use up a link that lasts for one exchange. A reassignment arrives the same way.

**Tests.** `a_wipe_arrives_though_a_download_has_no_room_to_go_on`, `a_wipe_does_not_wait_for_the_end_of_a_long_download` and `a_wipe_arrives_though_no_download_ever_gets_through`.

**Cost.** One poll every 30 s while a tablet downloads, and one for each retry on a full disk.
