# An old bundle and a first download were taken for each other

**How it showed.** A tablet had lost its index. If part of an old bundle was installed and a newer download then began, a restart showed the bundle's records, with those whose deletes were acknowledged.
The other way round, an old bundle replaced a download's records by ones that are too old to be searched.

**Cause.** A replica with no manifest took its records to be of the step that was pending. And seeding looked only at whole versions.

**Fix.** Each commit of a part notes its version, after the bytes that earlier releases read. A bundle from before the acknowledged version is skipped if the replica has anything to search.
Not noting the new step until its first part would have needed no new field, but a short-lived app would then list its cells again at each open.

**Test.** `part_of_an_old_bundle_is_not_searched_as_the_download_that_follows_it` and `a_bundle_that_is_too_old_to_be_searched_replaces_no_newer_records`.

**Cost.** Up to ten bytes in a replica's note.
