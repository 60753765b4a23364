# A sync returned with a readable add still pending

**How it showed.** In the simulator, an add and its delete were out of reach together. The sync after they came back succeeded with one
write pending. In a staged test it failed instead, with a storage error.

**Cause.** Both were logged again. The new add then counted as overtaking the old unsent delete, so uploads stepped over it once more.

**Fix.** An add that has been deleted may overtake, since its own delete follows it.

**Test.** `one_sync_sends_an_add_and_its_delete_that_have_both_come_back`.

**Cost.** None.
