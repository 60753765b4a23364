# A node of 0.3.0 answers a repeated enrolment with a dead token

**Found by** an independent test of [the fix that lets a wipe reach later tokens](wipe-missed-a-token-from-after-the-backup.md), which caused it.

**How it showed.** In a rolling upgrade, the last old node is down while a new one enrols a tablet. The reply is lost, the old node returns, and the repeat reaches it. Its token is refused by every node. `enroll --replace` gives one that works.

**Cause.** A secret counts its name's wipes unless an old node runs, and 0.3.0 makes a repeat's secret without that count.

**Fix.** The old node answered because the device's entry named the same request. With a secret that counts, the entry now has a hash of that name. Release 0.3.0 then finds that the request is done but that it can't give its answer, and says so. A new node gives the first token.

**Test.** `tests/faults/access/repeated_enrolment_gives_a_dead_token.py`.

**Cost.** Such a repeat is refused until it reaches a new node. No layout has changed.
