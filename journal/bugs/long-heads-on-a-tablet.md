# Unfinished requests with no key took 1.6 GB of a tablet's memory

**How it showed.** With 9,000 open files allowed, 4,000 connections each sent 400 KB of one header and never ended it. The tablet's
process grew to 1.6 GB, on a device that has 1 GB.

**Cause.** The number of connections was bounded, but each could buffer the HTTP library's default of 400 KB before any key was seen.

**Fix.** A connection buffers 16 KiB. The same input now takes 31 MB, and heads just under the limit take 119 MB.

**Test.** `a_tablet_buffers_no_long_head_for_a_client_without_the_key`, in `crates/cli/tests/commands/connections.rs`.

**Cost.** A request's head may have 16 KiB. A large body is read in smaller pieces, which was not timed.
