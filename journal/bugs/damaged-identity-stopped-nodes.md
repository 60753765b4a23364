# Mending a damaged identity stopped the running nodes

**How it showed.** The store's `identity` was damaged, which running nodes put up with. Then one more node started, and all the others answered 503 until they were restarted.

**Cause.** The new node replaced the object with a new identity, which to the others meant another store. `verify` read neither that object nor the claims of requests.

**Fix.** A damaged identity is left as it is. It still tells the store from an empty one. `verify` reports it, and any damaged claim.

**Tests.** `a_damaged_identity_or_clock_stops_no_node_when_another_starts` and `verify_names_a_damaged_claim_or_identity`. Both failed before.

**Cost.** `verify` makes one read for each write with a key in the last 8 to 16 days.
