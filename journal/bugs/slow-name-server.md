# A name server that took 5 s stopped every command

**How it showed.** With a dead first name server, no command reached the cloud, and no node its bucket.

**Cause.** The 5 s for connecting included the look-up, and each retry began another.

**Fix.** A look-up outlives the attempt that began it, and the next attempt waits for the same one. Each new connection still asks anew, but after half a second it takes the last answer, if that is under a minute old.
A longer limit on connecting lost, as a client would be as much slower to leave a node that is silent.

**Tests.** `tests/faults/clients/dead_first_name_server_stops_every_command.py`, and those in `crates/admin/src/client/builder/names.rs`.

**Cost.** A thread for each look-up. While the name server is slow, a changed address is noticed one look-up later.
