# A proxy's own 404 let a revoked key in

**Found by** an independent test of the back office.

**How it showed.** Behind a proxy that replaces the bodies of errors, one false 404 for the newest control slot hid a revocation.

**Cause.** A store that had never given `NoSuchKey` was believed without it.

**Fix.** Such a 404 counts only if a listing lacks the object too. Refusing these stores would have been simpler, but would have stopped clouds that work today.

**Tests.** `behind_a_proxy_that_strips_codes_a_false_404_hides_no_object`.

**Cost.** Behind such a proxy, each read of a missing object takes a listing too. Other stores pay nothing.
