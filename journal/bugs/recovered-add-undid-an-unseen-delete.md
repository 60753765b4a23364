# An add that came back undid a delete that the ledger hadn't seen

**How it showed.** An add was unreadable and was stepped over. The app deleted it and was killed. The next open could read the add but not the delete, and the capture was back for good, also in the cloud.
An independent tester of the tablet found it.

**Cause.** The add was logged again above its delete. The ledger [guards against that](later-write-was-absent.md), but only for the writes that it has seen.

**Fix.** While writes are owed or absent, a delete saves the ledger before it returns. So does an add while pending writes are absent.

**Test.** `an_add_that_comes_back_undoes_no_delete_that_a_kill_has_followed_and_that_is_absent`.

**What lost.** Logging nothing again while later writes are absent would let one lost file hold up sound captures for good.

**Cost.** Two more syncs for such a call. If the disk refuses the ledger too, the call still succeeds.
