# A Windows or iOS tablet whose clock was behind refused every new certificate

**How it showed.** An independent reading of other software's documents found it. It was reproduced with a mock of those systems' verifiers, and not on the systems themselves.

**Cause.** The tablet checked a chain again at a later time only if the verifier's error named that time. Only the verifier for `ca_certificate` and for Linux does.

**Fix.** The tablet reads each certificate's start itself, and checks a refused chain at those that are still to come.

**Test.** `a_clock_that_is_behind_accepts_a_current_certificate` and its neighbour now also run with such a verifier.

**Cost.** The tablet's library has a parser of certificates, which nodes had already.
