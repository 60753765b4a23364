# Two scripts of snapshots raced with the node's cache

**Found by** playing the scripts of resends on a loaded machine.

**How it showed.** `snapshots_delete_takes_a_later_capture.py` and `snapshots_deletion_takes_later_captures.py` failed in their set-up, with `restore_needed`.

**Cause.** They need a snapshot that serves, but kept the node's cache. If the node had saved its position there before it was killed, it rightly closed the cloud. A pause of 12 s before the kill shows this.

**Fix.** They remove the cache with the store, as the other scripts of snapshots do. Their verdicts are unchanged.

**Test.** The first script failed with that pause, and passes with it once the cache is removed.
