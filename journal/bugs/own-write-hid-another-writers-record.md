# A tablet's write hid another writer's record with the same key

**Found by** a review of the fix for [colliding hashes](colliding-hashes.md).

**How it showed.** After an add or a delete of `t/k-ikkbmdnkehhmnlgh`, the tablet `t` no longer found `u/k-fefimhnlpfnpnkol`, or gave it with the vector of its own capture.

**Cause.** The table of writes knows an id by its 64-bit key, and the tablet hid every record with that key. `get` looked up the original by key too.

**Fix.** Only records with the tablet's own ids are hidden, or get a capture's vector. A capture that is read from the log by its key is checked against the id.

**Test.** `an_own_write_hides_no_other_writers_record_that_has_its_key`.

**Cost.** A tablet reads each record that it hides, whenever its replica changes.
