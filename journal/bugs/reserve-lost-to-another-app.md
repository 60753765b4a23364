# Another app took the reserve, and deletes stopped

**How it showed.** On a disk that another app filled again after each sync, the cloud's deletes stopped arriving after about 150 versions, with no insert among them.

**Cause.** A step gave up the whole reserve, and left it to upkeep to take back once it was idle. The other app came first. What compaction freed later went the same way.

**Fix.** A sync and a delete take the reserve back before they return. Other work that finds the disk full gets 64 KB first, and the rest only if that isn't enough.
With only the first of these, the other app still won about 450 KB three times in 400 versions, during upkeep.

**Test.** `deletes_go_on_arriving_while_another_app_takes_all_space_that_comes_free`.

**Cost.** Large work on a full disk fails once more before it gets its room. An app that writes during a step can still take what that step has given up.
