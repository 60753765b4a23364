# Records vanished from complete answers during a large add

**How it showed.** An add of 5,000 keys that had been promoted left searches with no hits for 0.9 s, while they said `complete: true`. An independent tester of the core found it.

**Cause.** A record is hidden as soon as a capture with its id is logged, but an add of over 256 is searched only once it is indexed.

**Fix.** Until then, the captures that hide a record are read from the log. Showing the old records for longer was rejected, as an earlier delete may be what hides one.

**Test.** `a_large_add_over_promoted_captures_leaves_no_search_without_them`.

**Cost.** Searches during such an add are slower, by a read of those captures. It was not timed.
