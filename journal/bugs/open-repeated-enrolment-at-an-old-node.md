# A node of 0.3.0 answers a repeated enrolment with a dead token

**Found by** an independent test of [the fix that lets a wipe reach later tokens](wipe-missed-a-token-from-after-the-backup.md), which caused it.

**How it shows.** In a rolling upgrade, the last old node is down while a new one enrols a tablet. The reply is lost, the old node returns, and the repeat reaches it. Its token is refused by every node. `enroll --replace` gives one that works.

**Cause.** A secret counts its name's wipes unless an old node runs, and 0.3.0 makes a repeat's secret without that count.

**What was tried.** Nothing was built. Undoing the fix would leave lost tablets unwiped, which is worse. A count could wait until no old node can start.

**Test.** `tests/faults/access/repeated_enrolment_gives_a_dead_token.py` is expected to fail.
