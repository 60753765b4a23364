# A rebuild filled the disk and kept it full

**Found by.** An independent test of upgrades.

**How it showed.** A tablet with 6 MB free began to rebuild its leaves, and then refused every add, also after a restart.

**Cause.** Upkeep wrote until the disk was full, and the leaves of a rebuild that had failed stayed until the next one.

**Fix.** Upkeep that only makes search quick leaves the room that a first download does. A rebuild starts only if a quarter more than the old leaves
fits beside that. Its leaves are freed if the room runs out, if a step fails, and at an open. Waiting for room is no error, since the device answers a
full disk by giving up its reserve. Leaving half of what is free just then would have let each restart take half again.

**Test.** `crates/field/tests/field/tablets/upkeep_room.rs`.

**Cost.** A tablet that is short of room searches more slowly until it has more.
