# One failed open of a log file was reported as lost writes

**How it showed.** A segment failed to open once as the tablet started, and the status listed a loss for a week. An independent tester of the tablet found it.

**Cause.** The same open read the file again and took the writes back, and only then made the report, which nothing was left to withdraw.

**Fix.** It reports only the writes that are still absent.

**Test.** `a_segment_that_fails_to_open_only_once_leaves_no_report_of_a_loss`.

**Cost.** None.
