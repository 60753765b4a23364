# A bundle from a restore drill took over a live tablet

**How it showed.** A backup was restored beside the live cloud, and a tablet got a bundle of that copy. A deleted record came back, and the live cloud then counted as forked.

**Cause.** A bundle was taken if its version was higher, and a restore makes versions jump.

**Fix.** A bundle names its last restore and its recent ancestors. A tablet refuses it if it has had a version from before that restore, or holds a manifest that isn't among them.
The first fix missed a tablet whose index was gone, with a copy that had run on unrestored. So the ledger keeps the last manifest's digest too.

**Test.** `a_bundle_from_a_copy_of_the_store_brings_back_nothing_that_the_tablet_has_seen_deleted`.

**Cost.** After a real restore, a used tablet takes no new bundle until it has followed that restore by a sync. The ancestors take up to about 500 KB.
A tablet that is given the URL of a drill's node still follows it, as that is just what a real restore looks like. So does a new tablet that is given its bundle.
A restore of the live store takes either back: `a_restore_of_the_live_store_takes_a_tablet_back_from_a_drill_with_its_captures`.

**Why the node's case can't be fixed.** Take a drill, and a real restore after which the lost store's nodes come back. In both, a tablet follows a restored copy and then meets an older history that runs on.
The tablet and both stores see the same bytes, as a drill is the same commands, and may only read the live store. After the drill the older store should take the tablet back. After the real restore it must not,
or records return that the tablet has seen deleted. One of the two has to be wrong, so the tablet keeps what it has and says `Forked`, which an operator can put right.
`a_lost_store_that_comes_back_revives_nothing_that_was_deleted_since_its_restore` is that twin. These were weighed on paper:

| Option | Why not |
| --- | --- |
| The live cloud jumps its versions when a tablet is ahead | So would the lost store, and a backup before its `restore`. Two live histories would take a tablet from each other in turn. |
| A restore whose lost store has running nodes serves no tablet | A real restore beside one forgotten node would strand the fleet, and a drill with `--accept-loss` sees no other store. |
| A tablet follows a restore only at URLs that it has used | A real restore may be at new ones, and the app gives those just as it would a drill's. |
| A flag for drills | It protects only those who know the danger. |

Nor does it help to take back only a tablet that has seen no write since the drill's restore. No tablet's version may fall, so the older store would have to jump past that restore. Every other tablet that meets it then sees the newest restore, and follows: that is the first row again.
