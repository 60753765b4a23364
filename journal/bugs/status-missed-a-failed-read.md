# The status said `complete` after a search had missed a capture

## How it showed

In the simulator, `list` failed on its first page while the status said `complete: true`. The disk refused a capture that the index had lost and not yet regained.

## Cause

Answers read such captures from the log, and a failed read was known only to the call that made it. Only a flush set the capture aside.

## Fix

A region's views share the set of failed reads, which the status consults and a good read clears. A search still takes no lock.

## What lost

A flag on the view would be forgotten at the next write. A flag on the region would be set by a search whose segment compaction has just replaced.

Letting a list set the capture aside and go on made it fail only at its end. But a capture that came back meanwhile would lie behind the cursor, so the page still fails.

## A sibling

Once upkeep has set such a capture aside, pages do pass over it, and only the last one fails. If the disk recovered between two pages, the list ended as if it were whole.
A cursor now carries a mark from any page that was served meanwhile, and a marked list can't end. The mark may be needless, if all that was lacking lay further on, which costs a second list.

## Test

`the_status_is_incomplete_once_a_search_has_missed_a_capture_that_no_index_has` and
`the_status_is_incomplete_while_a_list_fails_for_a_capture_that_no_index_has` in the field tests, with `a_list_that_has_passed_over_an_unreadable_capture_does_not_end_as_if_whole`.
