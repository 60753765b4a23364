# A restore expired the version of a rollback that it was carrying over

**How it showed.** The simulator, once it no longer excused lost rollbacks: in seed 1108 a salvaged rollback's version was kept when the restore checked it, and gone when the rollback was published.

**Cause.** An overdue erasure waits for the rollbacks that a restore has logged, but knew only the grafted kind.

**Fix.** It waits for salvaged ones too. A restore also checks their versions before it writes anything.

**Test.** That seed, while it plays the same way. Any seed now fails on such a loss.

**Cost.** None.
