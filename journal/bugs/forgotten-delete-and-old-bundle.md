# A deleted capture returned after a wipe and an old bundle

**What went wrong.** The simulator's seed 7304668 showed it, and an independent test repeated it with bounded syncs.

**The cause.** A tablet that has forgotten deletes hides its own records. It stopped that after its first step, whatever version that reached.

**The fix.** It goes on until it has the version that a poll named after the deletes were forgotten.

**The tests.** `no_step_from_an_old_bundle_shows_a_capture_whose_delete_a_wipe_has_erased`.

**What it costs, and what is left.** Answers say `complete: false` until then.
