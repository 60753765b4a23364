# A capture arrived twice if the cloud logged its upload late

## How it showed

An upload was held up on its way, and its writes became unreadable. The cloud said that it lacked them, so the tablet
stepped over them. Then the upload arrived, and the tablet later logged them again under new names.

## Cause

No answer of the cloud rules out a request that is still under way.

## Fix

The tablet keeps the writes that it has sent in memory until they are confirmed. If the disk stops giving one, it is sent
from there under its own name, which the cloud takes only once.

That didn't outlive a restart, and the simulator found a request that sat in a node for 5 s while the next open asked for the
marks. So uploads now have a generation. The tablet raises it before it concludes that the cloud lacks a write, and the commit
that would log a request drops it if its generation is lower.

## What lost

The first fix asked the cloud before it stepped over such a write, which only narrowed the window. Holding all uploads for
some minutes after an open lets one bad sector stall every other capture.

Two other fences were weighed. Raising a stream's mark past the write can't tell afterwards who raised it, and a wrong guess
loses the capture. Sending a dummy delete under the write's name needs receipts, which a former region never gets.

## Test

`an_upload_that_is_logged_late_doubles_no_write_that_has_become_unreadable` and its twin with a restart in the field tests, and
`no_frames_of_a_lower_generation_are_logged_by_any_node_or_route` on a node.

## Cost

The heap holds the writes of up to two requests once more. An open that steps over a write makes up to two more requests and
one commit. A store before format 3 has no fence.

## Before format 3

`a_late_upload_replaces_no_later_capture_in_a_cloud_with_no_fence` and `nor_does_it_double_a_capture_there` are expected to fail. A node of an earlier release logs any frame that lies above its stream's mark, whenever it
arrives. The tablet can't move that mark, since the stream's name is in the missing file, and no time bounds a request. So all that it can do is not go on.

That was tried: the fence never stood while replies had no generation. In both tests, and in that of an old disk on such a store, the sync then timed out for as long as the file was away. One bad sector would hold up
every later capture until the upgrade's end, which does more harm than a rare double.
