# On Windows, replacing a bad sector could end the process

**Found by** reading the code, when it was written.

**How it showed.** Under Wine, a thread that asks for memory at a mapping's addresses gets them during the repair, and the process aborts. A reader could also see zeros there.

**Cause.** No part of a view can be replaced, so the addresses were free between unmapping it and mapping its parts.

**Fix.** The handler suspends every other thread for that moment, and allocates nothing meanwhile. Placeholders need no suspending, but would put every healthy file on calls that nobody here can check on Windows.

**Test.** `no_other_thread_is_given_a_mappings_addresses_while_a_failed_page_is_replaced`. The test of concurrent readers accepts no zeros again. Both have run only under Wine.

**Cost.** The app's threads stop for four system calls at each 64 KB that has a bad sector.
