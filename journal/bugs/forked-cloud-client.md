# Forked workers that shared a Python `Cloud` read each other's answers

**How it showed.** A parent made one call and then forked a pool. The workers read records by id, and some calls returned
another worker's record.

**Cause.** The parent's call left a connection in urllib3's pool. Every child inherited that socket and sent on it.

**Fix.** The client notes which process made its pool, and makes a new one in any other. The inherited pool is kept and never
used: closing it takes locks that a thread of the parent may have held at the fork.

**Test.** `test_forked_workers_each_get_their_own_answers`, in `bindings/python/tests/test_cloud.py`.

**Cost.** A `getpid` for each request, and a new connection for each child.
