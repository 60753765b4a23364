# Kotlin's `close` left a sync running and the folder in use

**How it showed.** After `use` had ended during a sync on another thread, the folder could not be opened again.

**Cause.** UniFFI's `close` only gives up the object's own reference, and frees it once its calls have returned. Only `shutDown`
closed the device.

**Fix.** UniFFI has no hook for this, so `generate.sh` adds one line to the generated class, by which `destroy` calls `shutDown`
first. The script fails if a later UniFFI's output has no place for it. A wrapper class would have had to repeat every method.

**Test.** `bindings/mobile/kotlin/Shift.kt` closes a device during a sync with a silent cloud, and opens the folder again.

**Cost.** Sources that are generated some other way lack the line.
