# The bundle of a move was dropped

**How it showed.** An operator moved a tablet, and the depot opened it with the new region's bundle. The next sync downloaded the whole region, and cleared the error that said why.

**Cause.** An open doesn't wait for the cloud, so it hadn't heard of the move, and refused the bundle as another region's. Nothing tried it again.

**Fix.** Such a bundle waits until the device's regions include its own, and is then [seeded in turn](../seeding-an-open-device.md), before any download. `seed` on an open device asks the cloud about a move itself.

**Test.** `tests/faults/tablet/bundle_of_a_move_is_dropped.py`, and `crates/field/tests/field/tablets/seeding.rs`.

**Cost.** One idle task for each such bundle. The file must still be there when the tablet hears of the move.
