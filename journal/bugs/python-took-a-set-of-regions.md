# Python chose a tablet's write region from a set

**How it showed.** An independent test of clients and files found it: `enroll` with a set of two regions made tablets write to either, by chance.

**Cause.** Only `enroll_many` refused a set.

**Fix.** `enroll` and `reassign` do too.

**Test.** `tests/faults/clients/python_cloud_takes_a_set_of_regions.py`.

**Cost.** None.
