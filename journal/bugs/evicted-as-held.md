# Shared captures were evicted as if they were held

The simulator found complete answers that lacked captures, in a region that shares and has a small `keep_captures`.

Once a poll found the tablet in step, every confirmed add up to a number that was still live counted as held, and the oldest were evicted. That number was the last
confirmed add when the poll set off. In format 2 an earlier add can be confirmed later: after a restore, a lost request or the return of its file. Its version wasn't
installed yet, so it was neither a capture nor a record until the next step.

Two patches came first, one for restores and one for lost requests, and the simulator then found the third case. Now the table counts its confirmations, and
a poll vouches only for the adds that were confirmed before it.
