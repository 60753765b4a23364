# A table from another history was believed

**How it showed.** A store went back to a backup and used a version's number again. A tablet resumed its download, and staged the other history's table.
A good bundle of the first history then failed at every open. A first download could also install the other history's records, until its last part missed the manifest.

**Cause.** A table is asked for by number, and was checked only by the last commit.

**Fix.** The table and the anchors must hash to the manifest before any record is asked for. If a staged one doesn't, it is fetched again. Only clearing
the staged files after the failure would have let the bundle in, and left the foreign records.

**Tests.** `a_table_that_another_history_left_staged_is_not_believed` and `no_record_is_installed_from_another_history_with_the_same_version`.

**Cost.** Each comparison hashes the anchors once more.
