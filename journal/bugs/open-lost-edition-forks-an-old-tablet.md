# A lost newest edition forks a tablet of 0.2.0

**How it showed.** [The fix for later tablets](lost-edition-forked-tablets.md) left it, and a test confirms it. The tablet reports `Forked`, and gets no more deletes.

**Cause.** Its poll has only a version and the digest of a manifest that the store no longer has. A store that has gone back, and then given that version to another write, gets the same poll and has the same kinds of object. There the tablet must keep what it has.

**What was considered.** Making the manifest again would prove it, but its digest covers the node's name and the millisecond of publication, which were lost with it.
The edition's blobs are no proof, since a killed publisher leaves such blobs too. Upgrading the app before the loss avoids the bug, as the tablet then has a witness.

**Test.** `a_tablet_of_0_2_goes_on_though_the_edition_of_its_version_is_lost` is expected to fail.
