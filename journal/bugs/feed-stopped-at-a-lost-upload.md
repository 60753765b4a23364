# A feed stopped for good at a lost upload

**How it showed.** An independent test of the back office: the feed of a restored copy that lacked an upload answered 500, and named no way on.

**Cause.** Leaving the captures out in silence would be wrong, but a reader couldn't know how many to skip.

**Fix.** The error gives the `limit` and the `skip` that pass that slot.

**Test.** `a_feed_that_lacks_an_upload_says_how_to_read_on`.

**Cost.** The reader's job needs an operator once.
