# Admin writes starved a resend

**How it showed.** An independent test of [the fix for resends](../resends.md) found it: while four threads repeated deletes of its ids, a tablet got none of 3,000 captures confirmed in 30 s.

**Cause.** Any admin write to one of an upload's ids voided its check, and nothing gave the upload a turn.

**Fix.** Once it has been overtaken, it holds back the back office's writes on its node, as an import does.

**Test.** `tests/faults/upgrade/admin_writes_starve_a_resend.py`.

**Cost.** Those writes wait for one check and one commit.
