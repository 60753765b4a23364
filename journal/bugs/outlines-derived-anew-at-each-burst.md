# Outlines were derived anew each time that an app took memory

**Found by** an independent test of a tablet at its limits.

**How it showed.** Another process took 330 MB for two seconds in every nine. In five such bursts an idle tablet read 2,500 MB.

**Cause.** Upkeep dropped all outlines when the room was short, and began again when it was back. The minute's wait held only for blocks that were lost.

**Fix.** Outlines that the kernel can take [stay until they have been wrong for a minute](../memory-budget.md). Those that it can't take, and planes, return at most twice a minute.

**Tests.** `outlines_are_derived_anew_each_time_an_app_takes_memory.py` now reads 69 MB. In Rust, `offered_outlines_outlast_bursts_either_way_but_not_a_lasting_change`.

**Cost.** After a burst, it takes a search to find what the kernel has taken. After a lasting change, the right outlines or codes come a minute late.
