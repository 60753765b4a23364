# An earlier release's bundle of a restore drill was still taken

**How it showed.** A node of c35b7ec or 0.1.0 made a bundle from a restored copy, and a tablet that took it returned a deleted record. A tablet that had taken one under such a release
named no version once its index was removed, and each sync ran to its timeout with no cause.

**Cause.** Those bundles don't name their last restore. And those releases noted a bundle's version apart from the receipts, where no poll shows it to the cloud.

**Fix.** A restore raises versions by a million for each second since the last, so a gap of 2²⁴ counts as one. A tablet whose noted version is beyond the cloud's head reports `Forked`, which names the remedy.

**Test.** `an_earlier_releases_bundle_of_a_restore_drill_is_refused_too` and `a_cloud_that_is_behind_an_earlier_releases_bundle_has_lost_history`.

**Cost.** A tablet that is 16 million versions behind such a bundle must sync instead. A drill within 16 s of the live store's own restore isn't seen.
