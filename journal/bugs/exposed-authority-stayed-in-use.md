# An authority whose key others could read stayed in use

**Found by** a review of the journal.

**How it showed.** An early release left a folder store's keys readable by the machine's other users. An upgrade closed the files, said nothing, and went on serving from that authority.

**Cause.** Closing the folders also removed the only sign that they had been open.

**Fix.** Whatever closes them first marks the store with `tls/exposed`, and no node serves from a marked authority. A node can't replace it unasked, since every tablet needs the new `ca.pem`. So the error says how to replace it, and how to go on trusting it. Peer keys are new at each start anyway.

**Tests.** `an_authority_that_other_users_could_read_is_refused_until_it_is_replaced`.

**Cost.** Such a store needs an operator's step at its upgrade. In one that 0.3.0 has closed already the sign is gone, so only its operator can know.
