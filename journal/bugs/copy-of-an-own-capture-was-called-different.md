# A copy of an own capture was called a different record

**How it showed.** An independent test of the clients: `like` answered 409 for a held capture that the office had copied into a second region, or gave it as its own best hit. With `f16`, so did `get`.

**Cause.** Copies were compared by fingerprints. A tablet's own is of the point, and the cloud's of the vector as it was uploaded.

**Fix.** `get` takes the fingerprints of the original, both as it is and as it was uploaded. `like` reads no log, so it compares an own capture by its payload and its point.

**Test.** `an_own_capture_and_its_copy_in_another_region_are_one_record`.

**Cost.** `like` takes a record for the capture if it has its id and payload, and a vector within its code's error.
