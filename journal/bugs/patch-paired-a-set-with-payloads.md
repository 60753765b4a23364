# `Cloud.patch` gave records each other's payloads if its ids were a set

**How it showed.** An independent tester of the clients passed a set of ids and a list of payloads. The call succeeded, and paired them in the set's own order.

**Cause.** `upsert` refuses a set, but `patch` read its ids as `delete` does, where order means nothing.

**Fix.** It refuses a set of several ids. No other call pairs names with a second list.

**Test.** It is among the back office's calls in `test_cloud.py`.

**Cost.** None.
