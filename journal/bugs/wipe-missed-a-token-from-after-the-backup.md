# No wipe reached a token from after the backup

**How it showed.** [An earlier fix](wipe-misses-old-tokens.md) left it: after `--accept-loss`, a lost tablet that had got its token after the backup was only refused, and kept its records.

**Cause.** The cloud couldn't tell that token from its replacement's, which is unknown too. Repeating the wipe would have erased the only copies of the replacement's captures.

**Fix.** A secret says how many tokens of its name had been wiped when it was issued. An unknown token is wiped if the store has wiped more than that. So the repeated wipe spares a token that followed the first.
For a name that the backup lacks, the operator enrols it and then wipes it.

**Test.** `a_wipe_after_a_lossy_restore_reaches_the_lost_tokens_that_no_wipe_had_preceded`.

**Cost.** A secret has 184 random bits instead of 224. A token that 0.3.0 issued has no count, nor has one issued beside a node of another release, which might have to answer a repeat of the request. Those are still only refused.
