# A tablet ended when the system had no thread to give

**Found by** an independent test of the index and the disk.

**How it showed.** At the user's limit of processes, one more connection ended the tablet, and a count dropped its connection.

**Cause.** tokio panics if a runtime's first thread, or first blocking thread, is refused. So do `thread::Scope::spawn` and rayon's global pool, which a plain index fell back on.

**Fix.** The local API starts a thread first and its runtime second, and shares an older one if that fails. Blocking work runs on the calling thread if there is no other. A plain index keeps to its usual pool if it can't start the wide one.

**Test.** `connections_share_a_thread_when_the_system_has_none_to_give`, `every_call_ends_well_when_the_system_has_no_thread_to_give`, and `tests/faults/index/thread_limit_ends_a_tablet.py`.

**Cost.** At that limit a slow call holds up the connections that share its thread, and tokio's panic is still printed.
