# Two backups or restores spoilt each other

**Found by** an independent test of restores.

**How it showed.** A second `restore`, even a refused one, removed the first's unfinished graft, and the first exited 0 without the captures. A slow first backup marked a finished one as interrupted. An update that was overtaken went on adding slots to the finished backup.

**Cause.** Nothing kept two commands apart, and each took the other's half-done work for that of a killed run.

**Fix.** Both hold [a claim](../one-claim-on-a-store.md) on the store that they write. A restore checks its options before it takes that, and a graft checks that its log reaches its last slot.

**Tests.** `a_backup_that_was_paused_and_overtaken_leaves_the_finished_one_sound`, `a_second_restore_waits_for_a_slow_one_and_takes_nothing_from_it`.

**Cost.** A command that is run again after a kill waits 10 s. A claim takes three requests every 2 s.
