# A killed app's folder stayed locked while its forked worker lived

**How it showed.** An app with a process pool was killed. Its worker never used the device, and every later open failed as "in use".

**Cause.** An `flock` belongs to the open descriptor, which a fork shares. The same sharing let a child that dropped its copy of a
lock release the parent's.

**Fix.** The process keeps its locked folders in one list, and a `pthread_atfork` handler closes them in the child. A lock that is
dropped in any other process than its own does nothing. POSIX record locks aren't inherited, but a folder can't take an exclusive
one, and older releases wouldn't see it.

**Test.** `a_forked_worker_neither_frees_nor_keeps_its_parents_lock`, in `crates/host/tests/process.rs`.

**Cost.** A fork waits for a lock that is just being taken or released.
