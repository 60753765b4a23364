# In Kotlin, a call after `close()` threw the wrong exception

**How it showed.** An independent test of apps found it in 0.3.0: a worker that caught `CellsyncException` missed an `IllegalStateException`.

**Cause.** UniFFI checks for a destroyed object before the call reaches the library.

**Fix.** The generator has that check throw `CellsyncException.Closed`.

**Test.** `bindings/mobile/kotlin/Shift.kt`.

**Cost.** None.
