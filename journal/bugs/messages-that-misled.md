# Errors and reports that hid their cause or their remedy

They showed when the manual was followed step by step, and when a bundle's stick was pulled out. None lost data or gave a wrong search answer.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With several URLs, "connection refused" hid a live node's "run `cellsync restore`". | The last attempt's error was reported. | An attempt that makes no connection leaves a live node's refusal standing, in Rust and in Python. |
| A missing authority gave eight lines of logs and `UnknownIssuer`, and a plain URL gave "invalid HTTP version parsed". | The libraries' errors were passed on. | The error names `--ca` or `https://`, and the verifier's own log is off. |
| `verify` left out a region's damaged blobs if its log lacked a slot. | It skipped all that was published, though only the comparison with the log needs the log. | It skips only that comparison. |
| `verify` called a lost blob "no longer kept". | The read can't tell a loss from an expiry, and named the expiry. | It says "is missing", which is true of both. |
| A repair and a backup didn't say what they had done. | They had no report. | A repair lists what it has found and taken, and a backup its bytes. |
| After a restore, a tablet was "1842765040095223 versions behind". | A restore's version is a jump. | The status says that the tablet's version is from before a restore. |
| The sync that wiped a tablet said only that its token was refused. | Only a poll hears of the order, and a pending upload's error went first. | If both are refused, the poll's error goes first. |
| A bundle that was cut short while it seeded gave 500, "a download is unusable". | Only the check before the seeding named the bundle. | After such a failure the bundle is checked again, and is named if it fails. |

Three errors that named only a route or a URL now name a flag or a command too, and `cellsync eval` no longer warns that its own store is empty.

**Tests.** `crates/cli/tests/commands/messages.rs`, `the_sync_that_wipes_a_tablet_says_so_though_its_uploads_are_refused_too`, `a_bundle_that_is_cut_short_while_it_seeds_is_named_as_the_cause`
and `test_a_dead_node_does_not_hide_the_remedy_for_a_live_ones_failure`.

**Cost.** The hints about TLS go by the words of rustls and hyper, which the tests pin. A seeding that fails on damage reads its bundle once more.
