# An add waited for an earlier add that had been given up

**How it showed.** In the simulator, with bad sectors made 15 times as common, a sync after a sector had mended left a readable add pending.

**Cause.** The add was queued behind a deleted add of its key. That one went absent and expired, but the note of its read error stayed, so
the queue waited out its hour. It takes a retention of under an hour.

**Fix.** A read error holds up a queue only while its write is kept.

**Test.** `an_add_waits_for_no_earlier_add_of_its_key_that_has_been_given_up`.

**Cost.** None.
