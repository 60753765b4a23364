# A cloud of two nodes never noticed a full link

**How it showed.** An independent reading of [the design](../a-full-network.md) found it. It also held for three nodes with one lost.

**Cause.** A link counted as full only after delays to two other nodes.

**Fix.** While messages to its only peer are delayed, a node times a small read of the store, which is then the second witness. Trusting the peer alone would let one node's bad link shut tablets out of the other.

**Test.** `one_of_two_nodes_tells_its_own_full_link_from_the_others_and_from_a_slow_store`. It was not tried on a real link that is full.

**Cost.** Two reads a second while those delays last. [Some clouds still can't tell](lone-node-on-a-full-link.md).
