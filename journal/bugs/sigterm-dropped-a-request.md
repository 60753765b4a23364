# On SIGTERM a tablet dropped a slow request

**How it showed.** An independent test of clients and files found it: a sync of 5 s got a closed connection.

**Cause.** After 3 s of grace the process ended with no answer.

**Fix.** Requests that outlast the grace get 503, which says that their outcome is unknown.

**Test.** `tests/faults/clients/sigterm_drops_a_tablets_request.py`.

**Cost.** None.
