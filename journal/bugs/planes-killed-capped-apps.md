# Planes got capped apps killed at every start

**Found by** independent tests of a tablet at its limits, and of containers.

**How it showed.** An app with 230 MB of shared memory under a cap of 340 MB was killed at three starts of three. So was one whose cap lay on the group above its container.

**Cause.** The room was a group's limit less its private heaps, and the group was looked for under a fixed folder. Shared, locked and kernel memory, `memory.high`, an inherited limit and `RLIMIT_DATA` were all missed. Planes were never dropped.

**Fix.** [The room](../memory-budget.md) is what can be reclaimed, under every limit that shows. Groups are found through the table of mounts. Planes go when the room shrinks.

**Tests.** `planes_kill_an_app_that_has_shared_memory.py` and `cap_above_a_container_kills_the_app.py`. In Rust, the tests of `memory_limits.rs`, and `planes_go_when_the_room_shrinks_and_return_at_most_twice_a_minute`. Version 2 of control groups was tried only with mock files.

**Cost.** A tablet that has dropped its planes scans its leaves.
