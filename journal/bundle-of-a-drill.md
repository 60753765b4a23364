# A bundle from a restore drill took over a live tablet

**How it showed.** A backup was restored beside the live cloud, and a tablet got a bundle of that copy. A deleted record came back, and the live cloud then counted as forked.

**Cause.** A bundle was taken if its version was higher, and a restore makes versions jump.

**Fix.** A bundle names its last restore and its recent ancestors. A tablet refuses it if it has had a version from before that restore, or holds a manifest that isn't among them.
The first fix missed a tablet whose index was gone, with a copy that had run on unrestored. So the ledger keeps the last manifest's digest too.

**Test.** `a_bundle_from_a_copy_of_the_store_brings_back_nothing_that_the_tablet_has_seen_deleted`.

**Cost.** After a real restore, a used tablet takes no new bundle until it has followed that restore by a sync. The ancestors take up to about 500 KB.
A tablet that is given the URL of a drill's node still follows it, as that is just what a real restore looks like. So does a new tablet that is given its bundle.
A restore of the live store takes either back: `a_restore_of_the_live_store_takes_a_tablet_back_from_a_drill_with_its_captures`.
