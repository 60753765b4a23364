# Four kinds of work still went through for a revoked caller

**How it showed.** Each was begun on a node with a slow store, and its key was revoked through another node meanwhile.

| Work | What happened after the revocation had returned |
| --- | --- |
| a change whose commit lost its slot | It was tried again and logged. |
| an acknowledgement of the feed | It took effect, so a region with unread captures could be deleted. |
| the fleet page | It was shown. Its requests did not count against their key either. |
| an upload that trickled and never finished a frame | The node went on reading it, for up to ten minutes. |

**Cause.** A commit checked its callers once, before it read the log's head. An acknowledgement is no entry of a log, so no commit checked it.
The page checked its key by itself, outside the steps that all other routes share. An upload was checked only as a chunk was logged.

**Fix.** A commit checks before every attempt, after it has read the head. An acknowledgement checks just before it is stored. The page turns its
password into a key, and then takes the usual steps. An upload watches its token once a chunk is overdue, so ordinary ones cost nothing more.

**Tests.** The last four in `crates/cloud/tests/node/keys/under_way.rs`.

**Cost.** A commit that is tried again may read the control log again.
