# A key's use in another region hid a held capture

**Found by** an independent test of the back office.

**How it showed.** A lent tablet used a key again in its other region. Back in the first, it never found the capture that the cloud still held.

**Cause.** On the tablet, an add ended every earlier add of its key. In the cloud it concerns only its own region.

**Fix.** The tablet follows the cloud's rule, which removes a case. A delete still ends both.

**Tests.** `a_held_capture_outlasts_the_use_of_its_key_in_another_region`.

**Cost.** A tablet that has both regions finds both captures, and needs `get_in`, as it does for shared ones.
