# Nothing said that nodes refused each other's certificates

**How it showed.** One node of three had an expired certificate, one for another name, one from another authority, or the wrong authority to trust. Every write was right, and none waited 4 s. But the only sign
was "a node's regions move on". A `--tls-ca` file with no certificate in it was accepted, and cut its node off from all the others.

**Cause.** The error of a failed ping was dropped, and its text lacked the cause. Text with no PEM block parses as an empty list.

**Fix.** A node logs why its pings fail, once for each change, in the words of the error at the bottom. It refuses to start with a certificate file that has none, and names the file.

**Tests.** `crates/cloud/tests/sockets/certificates.rs` and `a_certificate_that_is_refused_is_named_as_the_cause`.

**Cost.** None.
