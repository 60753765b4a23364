# A second silently lost node kept a delete from idle tablets for 54 s

**How it showed.** A region's writer was paused 3 s into a hold, and its next writer 15 s later. A delete then took 53 to 54 s to reach each of ten tablets, and not 15 s.

**Cause.** A proxy that buffers looks like a lost node, so after one hold had missed its first zero, the next expected none. If that hold's node was lost before its first zero too, the tablet waited a minute.

**Fix.** A tablet gives up on zeros only once two holds in a row have missed their first. The polls of several regions that miss theirs together count once.

Probing the silent node would tell a lost node from a proxy however many are lost, but behind a balancer another node answers that probe. It was not tried.

**Test.** `a_delete_arrives_as_soon_if_the_next_node_is_lost_before_its_first_zero_too`.

**Cost.** Behind such a proxy, or with nodes of 0.4.0, a tablet spends one more poll and handshake each time that it learns of the lack. A third loss in a row, each before a first zero, still takes up to a minute.
