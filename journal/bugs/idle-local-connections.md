# Idle connections stopped a tablet's local API

**How it showed.** With the usual limit of 1,024 open files, 1,030 connections that sent nothing left a search unanswered.

**Cause.** Every connection was accepted and kept. They took all the descriptors, which the index and the capture log need too.

**Fix.** Connections may take half of the limit, and 4,096 at most. A new one then takes the place of the oldest that has never
shown the key, or else of the one that has been quiet for longest. One that awaits an answer with the key is never closed, and each
gets a quarter of a second to show it. One with no key is also closed after a minute with no request. A timeout alone would still
let anyone stop the API for that long, again and again.

**Test.** `idle_connections_take_neither_a_tablets_api_nor_its_files`, in `crates/cli/tests/commands/connections.rs`.

**Cost.** Three uncontended locks and two readings of the clock for each request, which were not timed.
