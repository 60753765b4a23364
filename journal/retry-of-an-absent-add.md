# An add that was retried while it was absent arrived twice

**How it showed.** The app sent an add again while the file with its first try was missing. An independent tester of the tablet found it.

**Cause.** The key of an absent write is unknown, so the retry is a new write. The first was left out later only if uploads had passed it and its payload was spelled alike.

**Fix.** While writes are absent, an add is compared with the region's record of its key. An unsent first try that comes back is left out also if no upload has passed it,
and is compared by value.

**Test.** `a_shared_add_that_is_retried_while_it_is_absent_arrives_once` and `an_add_that_is_retried_while_it_is_absent_arrives_once_if_it_returns_before_any_sync`.

**What lost.** A held capture that had arrived has no record, and one in a former region isn't compared later, so those still arrive twice:
`a_held_add_that_is_retried_while_it_is_absent_arrives_once` is expected to fail. A conflict for every add with a key would let one missing file stop all such adds.
Asking the cloud about each new add first would close the first case, and was not built.

**Cost.** A look at the replica for each add while writes are absent.
