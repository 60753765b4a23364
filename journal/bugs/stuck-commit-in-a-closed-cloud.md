# A closed cloud's revocation didn't stop a commit that was stuck

**How it showed.** Reading showed it, and a test confirmed it: a delete was held up on its way to the store, the cloud closed, the key's revocation returned, and the delete was then confirmed. Release 0.3.0 got this right.

**Cause.** A revocation [stops such writes by filling each log's next slot](writes-that-landed-after-a-revocation.md). A closed cloud [filled none](closed-cloud-forked-its-logs.md), as those are the names of lost slots.

**Fix.** A closed cloud fills the next slots as an open one does, and that of the control log too. An edit of the control log is also judged by the revocations that wait, and a retrain is overtaken.

**What lost.** Release 0.4.0 asked each node which slots it had under way, and filled only those, so that the lost objects could still be put back. But a killed node can't be asked, and its write landed after the revocation.
A silent node made revocations answer 503 for ten minutes, and no such wait is enough, as nothing bounds how late a write lands.

**A wrong guess.** Filling the slots seemed enough. But the question had also made each node read the revocations that wait, and without it an overtaken edit of the control log tried the next slot and landed. Such an edit now reads them itself, once it has chosen its slot.

**Tests.** `a_closed_clouds_revocation_stops_a_write_that_is_stuck_since_before_the_closure`, `a_closed_clouds_revocation_stops_a_write_that_a_killed_node_had_sent`, `a_closed_clouds_revocation_fences_the_logs_though_a_node_is_silent`.

**Cost.** After a revocation the cloud is opened by `restore --lost-store`, so the upserts, patches, imports and promotions since the snapshot must be repeated. Adding the lost objects then breaks a log's chain, which `adding_the_lost_objects_after_a_revocation_lets_no_revoked_caller_in` shows to be loud.
