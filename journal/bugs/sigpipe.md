# A cut link could end the app with SIGPIPE

**How it showed.** An app that didn't ignore the signal, as Swift and C programs on Linux don't, was killed when its link was cut during an upload.

**Cause.** The HTTP client sends with `writev`, which has no flag to hold the signal back.

**Fix.** The one thread that writes to sockets blocks the signal. The app's own handling is left alone.

**Test.** `the_thread_that_writes_to_sockets_takes_no_sigpipe`.

**Cost.** None.
