# A retry was called a conflict if its first try couldn't be read

**How it showed.** An independent tester of the core failed one read of the log during a retried add. The answer was "exists with other content; delete it or use another key". An app that
obeys sends the capture to the feed twice. Reading the code showed a second form: a shared capture whose replica had been lost, and not yet downloaded again.

**Cause.** Whatever the device couldn't compare counted as different. That was chosen so that no capture is dropped, but an error is as safe.

**Fix.** Both now fail with a storage error, whose remedy is to retry with the same key. Content that is known to differ is still a conflict.

**Tests.** `a_retry_is_told_to_try_again_while_its_first_try_cannot_be_read` and `so_is_one_whose_shared_record_has_yet_to_be_downloaded_again`.

**Cost.** Other content under the key of an unreadable capture gets that error too, until the capture can be read or is deleted. The message names both ways.
