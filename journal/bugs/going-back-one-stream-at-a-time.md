# After a store went back, a tablet asked about one stream at a time

**How it showed.** In the simulator, a sync against a store that had gone back timed out. A tablet that had been opened 513 times made
513 requests before it uploaded anything.

**Cause.** If the cloud had none of the streams that were asked about, the next request added only the one before them.

**Fix.** It then adds the 64 before them. Taking that many for lost at once was weighed, but makes confirmed writes pending on a guess.

**Test.** `a_cloud_that_goes_back_past_many_streams_is_not_asked_about_each_in_turn`.

**Cost.** Up to 768 bytes more in those requests.
