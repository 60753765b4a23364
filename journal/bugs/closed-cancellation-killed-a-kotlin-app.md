# A sync with a closed `Cancellation` killed a Kotlin app

**Found by** an independent test of the bindings.

**How it showed.** An app closed a `Cancellation`, as `use` does, and then passed it to `sync`. The JVM died of SIGSEGV.

**Cause.** UniFFI's Kotlin guards a call on a closed object, but not an argument, so it cloned a handle that had been freed. No other object is passed as an argument.

**Fix.** `generate.sh` makes closing a `Cancellation` do nothing. The garbage collector frees it.

**Test.** `bindings/mobile/kotlin/Shift.kt` cancels a closed one, and syncs with it.

**Cost.** None.
