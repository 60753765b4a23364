# A lone node doesn't notice a full link

**How it shows.** An independent reading of [the design](../a-full-network.md) found it. The node lets every new drain in. So does one of two nodes whose store is not behind that link, such as a local folder.

**Cause.** It has no second witness.

**What was tried.** The store serves as one for [two nodes](two-nodes-missed-a-full-link.md). By itself it can't tell a full link from a slow store, where turning polls away would only delay deletes. The kernel's counters were rejected in the design.

**Test.** `new_drains_wait_while_uploads_fill_a_lone_nodes_link` is expected to fail. A fix needs a new sign, which that test would then have to model.
