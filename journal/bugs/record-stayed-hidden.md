# A record stayed hidden behind a capture that was gone

**How it showed.** In the simulator, a held capture with a record's id lay at a bad sector, and a complete answer later showed neither. The
two seeds no longer played that history on any of three commits, so the cause was found by reading and then staged.

**Cause.** A capture that is out of reach hides the record only while it is awaited, and answers are incomplete for just as long. When it
proved destroyed, or its week ended, answers became complete at once, but the hidden keys were only worked out again when a write came back.

**Fix.** The view that first stops lacking captures also checks each hidden key again.

**Test.** `a_capture_that_is_no_longer_awaited_stops_hiding_the_record_with_its_id`.

**Cost.** One look at the current view for each new one. Not timed.
