# With a crash reporter installed, an unreadable page ended the process

**How it showed.** A Python app enabled `faulthandler` after opening its device, and died at the first page that could not be read.

**Cause.** Such reporters pass a signal on by putting the former handler back and raising it again. A raised signal names no
address, so our handler took it for someone else's.

**Fix.** Linux keeps a thread's last fault address in the context of every later signal, on x86-64 and ARM64. If the process has
sent itself the signal and that address is in one of our mappings, the handler returns. The reporter then returns too, the read
faults again, and this time comes straight to us. Ignoring every signal that the process raises would have been simpler, but would
swallow one that an app means.

**Test.** `a_crash_reporter_makes_only_the_faults_of_others_fatal`, in `crates/host/tests/process.rs`.

**Cost.** The reporter still prints its report once, and has then taken itself out for `SIGBUS`. A thread that has met a bad page
and later raises `SIGBUS` on purpose is ignored while that file is mapped. Other systems keep no such address, and are as before.
