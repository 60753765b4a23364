# The next release would have taken a node of 0.4.0 for one of 0.3.0

**How it showed.** By reading. Beside a node of 0.4.0, imports would have got 0.3.0's timestamps, tokens would have lacked their count of wipes, and a closed cloud would have logged its revocations at once.

**Cause.** `is_of_one_release` compared the names of builds, where it meant to ask whether a node is from before 0.4.0.

**Fix.** It asks that.

**Test.** `only_a_node_from_before_0_4_has_a_closed_cloud_log_a_revocation_at_once`.

**Cost.** None. But nodes of 0.4.0 still compare names, so during an upgrade they do those three things themselves, as they did beside 0.3.0.
