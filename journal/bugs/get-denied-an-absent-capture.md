# `get` denied a capture whose file was missing

**How it showed.** A log file was missing at an open, and `get` said that there was no such record. An independent tester of the tablet found it.

**Cause.** `get` failed only for a capture that it could find but not read. An absent write has no known key, and one that the index lacks too isn't found.

**Fix.** While searches lack such captures, `get` fails for an id of the device's own that it doesn't find, unless that key has been written since.

**Test.** `get_does_not_deny_a_capture_whose_segment_was_missing_at_the_open`.

**What lost.** `list` can't give what the disk doesn't, and failing it would let one missing file hide every other record. It covers what searches do, and the status says `complete: false`.
`nor_does_list_leave_it_out` is expected to fail.

A later attempt failed only the last, empty page, so that every other record is still given. That test then passed, and the simulator's seed 20 failed on the error. The guide's own loop throws away what it has
collected at an error, so one lost file would break an app's lists until someone replaced it. It was taken out. A `complete` field was weighed: the released API allows a page no other fields, and Rust callers take it apart.

**Cost.** In that state `get` also fails for a key that was never used.
