# A backup over a slow link never ended

**How it showed.** A backup of 149 MiB to a bucket, over 10 Mbit/s, didn't end in ten minutes, though it kept the link full.

**Cause.** A node sends a call again if it is silent while an outage ends, or if it falls far behind others of its size. It takes 2 s with no quick answer for an outage, as its heartbeats leave no such gap.
A command has only the renewals of its claim, which leave such gaps all the time. And a transfer is silent whenever its bytes wait in a socket's buffer. So copies of the transfers filled the link.

**Fix.** A command sends nothing of over 1 KiB again until it has failed. That backup then took 251 s on a busy machine, and carried 297 MiB: each object once, and once more to read it back.

**Test.** `tests/faults/operations/backup_over_a_slow_link_never_ends.py`.

**Cost.** A command's transfer that is stuck waits for its connection to fail, or for three minutes of silence.
