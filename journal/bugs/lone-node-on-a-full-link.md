# A lone node didn't notice a full link

**How it showed.** An independent reading of [the old design](../a-full-network.md) found it. The node let every new drain in.

**Cause.** A full link was told from late pings, and a lone node has none. The store alone can't tell a full link from a slow store, and refusing polls for a slow store would only delay deletes.

**Fix.** With [seats](../seats-and-appointments.md) no poll is refused, so the two need not be told apart. Both make confirmations late, and both are met with fewer seats.

**Test.** `new_drains_wait_while_uploads_fill_a_lone_nodes_link`. It used to delay the store's calls by 300 ms beside idle uploads, and expect a survey to be refused. Now real uploads fill a modelled link, and a capture is refused.

**Cost.** A link that only tablets cross, as when the store is a local folder, is still not seen.
