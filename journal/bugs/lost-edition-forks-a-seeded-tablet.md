# A lost newest edition forked a tablet that was seeded with it

**Found by** an independent test of operations.

**How it showed.** The edition of a bundle's version is damaged or lost while it is the newest, and before the seeded tablet has synced. The tablet reported `Forked`, and got no deletes.

**Cause.** [Only a witness](lost-edition-forked-tablets.md) tells that version from one of a history that the store has lost, and a bundle carried none.

**Fix.** A bundle's head ends with the number and the digest of the slot that made its version. The tablet sends that as a witness with no signature, until a reply gives it a real one. A slot's digest stands for the whole log, so this check needs no signature.

**What lost.** Trusting the version alone would lead a tablet out of a history that the store has really lost. A signed witness would let a bundle from a rehearsal's copy close the live cloud, and would make a version's bundle change with the control log.

**Test.** `tests/faults/operations/lost_edition_forks_a_seeded_tablet.py`.

**Cost.** About 20 bytes in a bundle, which release 0.4.0 ignores. Its bundles, tablets and nodes keep the bug.
