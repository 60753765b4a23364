# A reading of a busy feed never ended

**How it showed.** At 23 captures a second, `export --captures` wrote no file, and the promotion job never reached its `ack`. An independent test of long-running jobs found it.

**Cause.** Both stopped only at an empty page, and a capture arrived during each. Readers of the audit had the same loop.

**Fix.** After its first page, a reader asks where the feed ends, by skipping past it, and stops at the page that gets there. The audit's readers stop at a page that isn't full.
A mark on the last page was the other option. It would need upgraded nodes, and a job slower than the tablets would never see it.

**Test.** `test_a_loop_over_a_busy_feed_or_audit_ends` and `test_a_command_ends_though_every_page_finds_more`.

**Cost.** One small request takes the place of the empty page at the end. The clients rely on a cursor starting with its count of captures, as every release's does.
