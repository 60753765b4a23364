# `verify` called a sound tablet damaged after a power loss

**How it showed.** A power loss during a save tears one copy of a ledger or of an index's journal. The next open mends that and loses
nothing, but `verify` reported it and exited with 1.

**Cause.** Any copy that failed its checksum was a fault, though the formats are built for a crash to tear one.

**Fix.** `verify` now reports only what a crash can't leave. The second journal may be torn within the first one's last frame. One
of a ledger's two files may hold anything, as it is overwritten in place. Never reporting a single copy would also hide a disk that
has begun to rot, so a copy that differs from the whole one in just one byte is still a fault.

**Tests.** The sweeps in `crates/index/tests/storage/crashes.rs` and `crates/device/tests/device/crashes.rs` now verify the folder
after each crash, before it is opened again. The device's ledgers there are too short to tear, so another test in that file tears them.
I first asked the same after a failed sync, but that can leave a hole in the middle of a journal, which is damage.

**Cost.** Damage of more than a byte to one of a ledger's two files is no longer reported. The next open writes that file again.
