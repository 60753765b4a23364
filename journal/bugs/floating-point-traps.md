# An app's floating-point traps ended it in the library's threads

**Found by** an independent test of the C library.

**How it showed.** With `feenableexcept`, as Free Pascal has by default, upkeep died of `SIGFPE` after 200 records.

**Cause.** Threads inherit the traps, and the kernels compute with values that they then ignore.

**Fix.** Each call of a `Device` and of the C library runs with the processor's default settings, and gives the app's back. The library's threads are all started within such calls. That covers an app's rounding mode too, which would have changed the bits of codes.

**Test.** `the_apps_floating_point_traps_strike_neither_calls_nor_upkeep`, and `tests/faults/reports/float_traps_of_the_app_kill_it_in_upkeep.py`. The code for ARM has not met a processor that traps.

**Cost.** One read of a register in each call. A callback of the C library runs with the default settings.
