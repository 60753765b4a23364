# A restore's floor was missing for some names, too high for others, and forgotten

**What went wrong.** Three independent tests found it. After `--accept-loss`, resent captures undid confirmed writes if their tablet was enrolled again later, or if a newer backup was then restored.
And one tablet's fast calendar made every other tablet's offline writes lose.

**The cause.** The floor was one number, the highest of all devices' times. It applied only to enrolled names, and came only from the restored store's own history.

**The fix.** Every valid name gets the restore's time, and a device that was ahead gets a floor of its own. A history inherits the floors of both stores.

**The tests.** `crates/field/tests/field/writes/floors.rs`.

**What it costs, and what is left.** After such a restore, any id that starts with a valid name and a slash gets a timestamp and a receipt, and an import reads its parts once more. An import gives the floor to
10,000 names at most beside the enrolled ones, and a region's deletion only to the names that it knows.
