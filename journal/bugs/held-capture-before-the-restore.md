# A lost shared capture ended a newer held one

**How it showed.** A backup's region was set to hold, and an imaged tablet used a key again. `restore` logged the lost shared capture of that key after it, and `promote` skipped the newer one.

**Cause.** A carried capture either took full effect or none. Here it has to write its record, and leave the held capture alone.

**Fix.** A third kind of carried upload does just that, and stays of that kind if it is carried over again.

**Test.** `a_lost_shared_capture_ends_no_newer_held_one_with_its_key`.

**Cost.** A kind of entry in store format 3.
