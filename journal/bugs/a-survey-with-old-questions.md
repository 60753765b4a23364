# A survey with old questions lifted a write that was logged

**What went wrong.** A tablet went on showing a capture that the cloud had deleted, in complete answers and for good. One of 9,000 new seeds of the simulator showed it.

**The cause.** A survey that couldn't reach the cloud kept its questions for its next try. The tablet then made its first add of that open, which began a stream. A copy of the folder
sent that add and a delete of it. When the survey got through, it had asked nothing about the new stream, so the add passed for unsent and was lifted above the delete.
The cloud had the add already, with its first time, so no receipt ever reached the lifted one.

**The fix.** A survey counts only if it has asked about every stream that the device has when it ends. Otherwise it starts again, which can happen once for each log in an open.
The test is `a_survey_that_began_before_an_add_does_not_lift_it_over_another_copys_delete`.
