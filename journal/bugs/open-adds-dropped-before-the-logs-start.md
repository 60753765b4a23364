# Captures that a release before 0.2.0 dropped stay unsent once the log can't vouch

**How it shows.** Such a release [dropped unsent captures](adds-that-an-old-release-dropped.md) over a week before the upgrade. The region's log has erased slots since, and has no earlier add that the tablet can name. The captures stay unsent, and `verify` names the folder.

**Whether the information is gone.** It is, once the log has erased the time of their stream's uploads. A sound folder whose captures were held, acknowledged and erased is the same, and so is its store. Sending them [doubled thousands of captures](upgrade-took-back-sound-writes.md).

Three narrower cases are not gone, and are not built.

- The log may keep that time though the folder has no earlier add to name. Finding the stream's first run would take a read of every slot, as the log's index is by id.
- A restore or a deletion of the region may have left the whole log readable.
- A folder that 0.2.0, 0.3.0 or 0.4.0 converted has no list of such adds.

**Test,** expected to fail: `adds_that_an_open_dropped_are_sent_though_the_log_has_let_go_of_that_time`.
