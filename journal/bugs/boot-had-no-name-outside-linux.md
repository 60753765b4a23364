# On Windows and Apple's systems, a restart of the app counted as a reboot

**Found by** reading the code, with [the same bug on Android](android-hid-the-boot.md).

**How it showed.** No earlier open could be measured there. So an erased folder's correction under a slow calendar could lose after a mere restart of the app.

**Cause.** The boot's name came from a file that only Linux has.

**Fix.** Apple's systems have `kern.bootsessionuuid`. Windows only counts its boots, and another machine may have the same count. So the first process puts a random name into the volatile key `HKEY_CURRENT_USER\Software\cellsync-boot`.

**Tests.** `another_process_has_the_same_name_for_the_boot`, under Wine. Apple's call was only type-checked, and iOS may refuse it, which leaves things as they were.

**Cost.** One key in the registry, which is never written to disk. Signing out counts as a reboot.
