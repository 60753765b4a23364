# Held polls filled the connection between two nodes

**How it showed.** With 16,384 polls relayed to one writer, a tablet's sync through the same node timed out after 40 s.

**Cause.** Relayed polls and uploads shared one HTTP/2 connection, and a request past its limit on streams waits for another to end.

**Fix.** A node counts the requests on each shared connection, and opens another when all have 8,192. A connection for uploads alone
would have left new polls waiting. The same sync now takes 2 s.

**Test.** `an_upload_passes_more_held_polls_than_a_connection_takes`.

**Cost.** One more connection to each node for every 8,192 requests under way.
