# An app that had closed its standard streams printed over its captures

**Found by.** An independent test of apps that embed the library.

**How it showed.** A service closed descriptors 1 and 2, and still logged each add. 36 of its 200 captures were damaged on a sound disk.

**Cause.** A file gets the lowest free descriptor.

**Fix.** Before each open, `/dev/null` takes the place of any closed stream. Moving the file to a higher descriptor afterwards would leave a moment in
which another thread can print, and would do nothing for sockets.

**Test.** `what_an_app_prints_after_closing_its_streams_reaches_no_file`, in `crates/host/tests/process.rs`.

**Cost.** Three system calls for each open. An app that closes a stream must put another in its place with `dup2`, and not count on the next `open`.
