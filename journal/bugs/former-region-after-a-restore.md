# A running tablet never offered a former region's lost captures again

**How it showed.** A store went back to a backup, and lost only captures for a region that their tablet had left. After the restore its syncs succeeded with nothing pending, and the feed lacked them.
Only a restart within their seven days would have sent them.

**Cause.** Former regions were asked about after a comparison or a step out of a lost history. A tablet whose own region had lost nothing follows a restore by a pack.

**Fix.** They are also asked about when a poll shows that the version has jumped, and once an hour, which covers a store that was put back with no restore.

**Test.** `a_restore_has_a_running_tablet_offer_its_former_regions_captures_again`.

**Cost.** One short request an hour for each former region, while it has confirmed writes that are still kept.
