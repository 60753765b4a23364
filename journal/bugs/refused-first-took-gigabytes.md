# Refusing a long `first` took 85 times its length

**Found by** an independent test of access and limits.

**How it showed.** One reassignment of 128 MB aborted a node. A valid enrolment of 10,000 tablets with long filters took 3.3 GB.

**Cause.** The length was checked after parsing, a refused filter was parsed again into a tree to word the error, and each valid one stayed parsed.

**Fix.** The text's length is checked first, and a checked filter is kept as text. Only a short filter is searched for the cause of its refusal, which spares searches too.

**Tests.** `a_long_first_filter_is_refused_for_its_length_before_it_is_parsed`.

**Cost.** A filter that is padded to over 256 KiB is refused, though it would come to 8 KiB without its spaces.
