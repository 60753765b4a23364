# A lost newest edition forked a tablet of 0.2.0

**How it showed.** [The fix for later tablets](lost-edition-forked-tablets.md) left it, and a test confirms it. The tablet reports `Forked`, and gets no more deletes.

**Cause.** Its poll has only a version and the digest of a manifest that the store no longer has. A store that has gone back, and then given that version to another write, gets the same poll and has the same kinds of object. There the tablet must keep what it has.

**What was considered.** Making the manifest again would prove it, but its digest covers the node's name and the millisecond of publication, which were lost with it.
The edition's blobs are no proof, since a killed publisher leaves such blobs too. Upgrading the app before the loss avoids the bug, as the tablet then has a witness.

**Fix.** The cloud [refuses such a tablet](../refusing-old-tablets.md), and tells it to upgrade. One that was in this state has no witness afterwards either, like [a seeded one](lost-edition-forks-a-seeded-tablet.md).

**Test.** `every_poll_and_upload_is_told_to_upgrade_and_logs_nothing`.
