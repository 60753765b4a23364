# A paused node slowed the next failover

**How it showed.** With three nodes paused in turn, draining tablets stalled for up to 11 s. In the model of a balancer that resets connections, the 99th percentile of stalls was 7.55 s, against a bound of 7.5 s.

**Causes.** A node that came back answered its old uploads, seconds late. The tablet took that for a slow link, and allowed the next lost node as long.
And one reset fails both uploads under way. The second failure threw away the connection that the first one's retry had just opened, so the next upload paid for another handshake.

**Fix.** A reply from a node that has been left teaches nothing. When a copy goes elsewhere, the first node is probed too, and its late reply counts in full only if it
answered that. Otherwise the allowance grows by a quarter. A failure drops connections only if no other has done so since its request began.

Two tries lost. Limiting every rise to a quarter sent 12.4 MB for 7.8 MB on a link that changes speed. Sending no follower after a cut brought the percentile to 7.41 s, but used 73% of the link in place of 76%.

**Tests.** `the_late_replies_of_a_paused_node_do_not_put_off_the_next_failover`, and `and_behind_one_that_closes_the_connections_to_a_lost_node`, which now gives 7.06 s.

**Cost.** One more probe for each copy to another URL. The share of the link that is used stayed within 0.2 points.
