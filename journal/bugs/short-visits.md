# A tablet with short visits never finished a large step

**How it showed.** A tablet was online for minutes every three days, while a large change waited. It downloaded at each visit and gained nothing, so deletes never arrived.

**Cause.** The cloud keeps a version for eight days and a merged pack for one. Once the step was gone, all that had been staged for it was thrown away.
A step whose version had been rolled back was downloaded to its end.

**Fix.** Anchors, lists of members and records can all be checked by hash against any later version, so a comparison now takes what it can from earlier ones. A reply that was
cut is filled up with zeros and read as far as it goes. A pack that is gone stays staged, and the next poll names its version as the goal, so the cloud makes it again.
The polls beside a step show when most of its records are gone again. Longer retentions in the cloud would only have moved the limit.

**Tests.** Those in `links/visits.rs` of the field tests, `short_visits_add_up_though_each_finds_the_last_ones_version_gone`, `a_pack_that_the_cloud_has_dropped_goes_on_from_the_same_byte` and
`a_comparison_is_given_up_once_most_of_its_records_are_gone_again`.

**Cost.** Earlier downloads stay on the disk until the next commit. A visit must still carry the table, and the lists of the cells that have changed since the last.

**What remains.** A comparison needs the lists of all changed cells as of one version, at 8 bytes a record, and the cloud keeps a version for 8 days. If most cells change between visits, and the visits of 8 days
can't carry those lists, it never ends. That takes a tablet that has no packs to go by, as after 23 days offline, and at 200 kbps under 11 minutes online in 8 days for 2M records. Keeping old lists doesn't help, since a changed
cell's list is out of date.

**What failed.** A new message was built, and thrown away. It cut each cell by key into parts of 8 to 16 records, sent a sum for each, and listed only the parts that neither the replica nor an earlier download had.
Where cells only gained and lost a few records, visits with room for under a quarter of the lists then added up. But the weekly retrain moves records between cells. In a region of 40,000 records with visits 35 days apart, about 85% of the parts differed,
and five visits of 230 KB gained nothing, where the whole lists are 320 KB. A tablet whose visits are under 8 days apart has no need of it.

A version's hash covers each record's cell. So a tablet that finds a new epoch at each visit must learn all its moves within one version's life, in any design that commits whole versions. Parts cut across the whole region, with each record's cell beside them,
would need about 2 bytes a record in place of 8, and a read of the whole region for each request. That only moves the limit, and was not built. The test's visits of 2 s also spend over half their time on round trips.
`visits_a_month_apart_add_up_though_every_cell_changes_between_them` is expected to fail.
