# A tablet couldn't delete its capture once a region that it only reads had the id

**How it showed.** The back office copied a capture, id and all, to a region that every tablet reads. The tablet's delete of it then failed with 400, and so did the rest of the call.
A re-imaged tablet was refused in a region that had been its first. An independent tester of the core found it.

**Cause.** A region with an empty log counted as read-only, and any id in one refused the call.

**Fix.** The device remembers which regions have been its first. A copy in any other stays, and refuses the call only if no region that the device writes to knows the id.

**Test.** `a_copy_in_a_region_that_is_only_read_does_not_stop_a_captures_delete` and
`it_does_where_that_region_is_still_searched_and_was_never_downloaded_as_the_first`.

**What failed.** A tester of the fix found that the copy then passed for the capture, so that adding the key again saved nothing. It no longer counts for a key that the device has written elsewhere:
`such_a_copy_is_not_taken_for_the_capture_when_its_key_is_added_again`. The next tester found that a log which may have had every key then hid a true retry, so such a log is not asked.

**Cost.** None.
