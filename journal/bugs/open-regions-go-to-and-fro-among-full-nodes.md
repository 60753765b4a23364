# Regions go to and fro among nodes that are nearly full

**Found by** [the run of the whole fleet](../the-fleet-with-a-slow-node.md), after the code was frozen.

**How it shows.** With three of 16 nodes lost and two slow, 300 regions moved 668 times in five minutes. The fleet got 83% of its links meanwhile, and clients stalled for up to 32 s. Nothing was lost. Whether it would have fared better with no moves is not known.

**Causes, from the nodes' logs and the code.**

- A node counts as having room while its tasks are prompt, which they are until it is almost full. So it takes regions, and becomes late in turn.
- Relapses are forgotten after ten good seconds at the full weight, and a node that is late again only after that begins anew with the shortest wait. Two nodes went through three such rounds, 85 to 140 s apart.
- The busiest region moves as any other does, though it has as many polls as 33 of them.

**Leads.** Remember a relapse for ten minutes, as an absence does. Count a node as having room only under 20 ms. Leave a crowded region where it is until the weight is nothing. None was tried.

**Test.** There is none yet. The model in `cluster/weight/tests.rs` has one slow node beside others with endless room, and needs a capacity for each.
