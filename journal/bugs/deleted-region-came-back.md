# A deleted region's records could be read, and rolled back to, once its name was used again

**How it showed.** A read-only key got all 50 deleted records in a bundle of an old version, and a rollback brought them back.

**Cause.** Only the region's present state was checked. Its earlier versions stayed linked for their usual eight days.

**Fix.** Publishing a deletion drops the links to all earlier versions, so nothing can reach them. Rollbacks and bundles also check the log, which covers
regions that an earlier release deleted.

**Test.** `a_deleted_regions_versions_stay_gone_when_its_name_is_used_again`.

**Cost.** A deletion by mistake can no longer be undone by a rollback, which the manual never offered.
