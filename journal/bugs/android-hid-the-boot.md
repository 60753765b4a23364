# On Android, a restart of the app counted as a reboot

**Found by** reading Android's policy, which denies `/proc/uptime` to every ordinary app.

**How it showed.** With that file masked on Linux, an erased tablet corrected a capture under a calendar that was 10 s slow. The calendar was set right, the app restarted in the same boot, and the correction lost.

**Cause.** The boot had a name only if `/proc/uptime` could be read too, although a tablet takes its time from `CLOCK_BOOTTIME`. So no earlier open could be measured.

**Fix.** The time since the boot comes from that clock alone, for nodes too.

**Test.** `tests/faults/tablet/android_hides_the_boots_clock.py`. Nothing ran on Android itself.

**Cost.** None.
