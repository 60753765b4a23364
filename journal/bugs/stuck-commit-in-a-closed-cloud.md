# A closed cloud's revocation didn't stop a commit that was stuck

**How it showed.** Reading showed it, and a test confirmed it: a delete was held up on its way to the store, the cloud closed, the key's revocation returned, and the delete was then confirmed. Release 0.3.0 got this right.

**Cause.** A revocation [stops such writes by filling each log's next slot](writes-that-landed-after-a-revocation.md). A closed cloud [filled none](closed-cloud-forked-its-logs.md), as those are the names of lost slots.

**Fix.** A closed cloud asks each node which slots it has under way, and fills only those, in the control log too. The stuck write would have taken the name anyway. If a node is silent, the revocation holds but answers 503,
since filling every log for its sake would keep the lost objects from being put back. An edit of the control log is now also judged by the revocations that wait, and a retrain is overtaken as in an open cloud.

**Tests.** `a_closed_clouds_revocation_stops_a_write_that_is_stuck_since_before_the_closure`, `a_closed_clouds_revocation_reports_no_success_while_a_node_is_silent`.

**Cost.** If a machine vanishes without refusing connections, a closed cloud's revocations answer 503 until its heartbeat is removed, which takes ten minutes.

**What is left.** A node that was killed can't be asked, nor is one whose heartbeat was over two minutes old when the asking node started. A write that such a node had sent [may still land](open-closed-clouds-revocation-misses-absent-nodes.md) in a closed cloud.
