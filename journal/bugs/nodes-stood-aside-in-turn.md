# Like nodes stood aside in turn

**Found by** an independent test of nodes under stress.

**How it showed.** On a bucket whose disks stalled at random, up to four of six nodes stood aside at once, 7 to 11 times in 100 s.

**Cause.** One failed trial was enough, and all of a node's trials and their copies had one name, and so met one disk. Only one of the three reasons to stand aside had a quota.

**Fix.** Trials and copies take turns with nine names, and two trials in a row must fail. One quota covers all reasons. If too many leave at the same moment, the surplus comes back.

At first the quota also counted a node for a minute after its return. A test of the fix showed that this kept a second, really unfit node at work for that minute, so it was removed.

**Tests.** `most_nodes_stay_though_each_finds_the_store_slower_than_another_does`.

**Cost.** A node whose writes hang leaves about 2.5 s later. If more than a quarter are unfit, the rest of those keep their regions, and the nodes that pass them requests take each one back.
