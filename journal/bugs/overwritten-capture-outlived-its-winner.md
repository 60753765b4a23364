# An overwritten capture stayed hidden after a restore lost its winner

**Found by** an independent test of [the fix for overwritten captures](overwritten-held-capture-stayed.md). That fix caused it, and no release had it.

**How it showed.** A second folder overwrote a held capture, and a restore with `--accept-loss` lost that add. The cloud held the first capture again, but its tablet never found it.

**Cause.** A new history dropped the note that the add was overwritten, and left its state to a new reading of the receipts. A region that has had no version has none to read.

**Fix.** In such a region the add is live again at once. The next comparison ends it if its winner has survived.

**Test.** `writes/overwritten_capture_stays_hidden_after_its_winner_is_lost.py`.

**Cost.** After a restore that kept the winner, the loser is found again until that comparison.
