# In Kotlin, half an emoji threw the wrong exception

**How it showed.** An independent test of apps found it in 0.3.0: a key, text or payload that was cut within an emoji threw `MalformedInputException`, which a worker that catches `CellsyncException` misses.

**Cause.** UniFFI encodes each string before the call reaches the library.

**Fix.** The generator has that encoding throw `CellsyncException.Invalid`.

**Test.** `bindings/mobile/kotlin/Shift.kt`.

**Cost.** None.
