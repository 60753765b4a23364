# Suspending a bucket's versioning left objects that could never be erased

**How it showed.** A node refused a bucket with versioning on, and advised suspending it. It then started, though a delete only hides an object that was written before the suspension.

**Cause.** The start-up test looked only at an object that it had just written.

**Fix.** If that object shows that versioning is suspended, the node looks at every object in the folders that must be erased, and refuses the bucket if any has a version. It notes in `versions-checked` when a search
that found none began, so later starts look only at newer objects. The error now advises a copy to a bucket without versioning.

Refusing every suspended bucket would be simpler, but would turn away the clean ones that followed the old advice. Two samples came first. The first 200 names missed a spell of versioning late in a store's life. Then 200 that
were spread by age missed a short spell, and anything past a folder's first 10,000 names.

**Deleted objects.** A version whose object was deleted or replaced before the node started is in no listing of objects. Only `ListObjectVersions` shows it. The S3 library lacks that call, but can sign it, so a node now tries it first
(`serve/hidden_versions.rs`). `the_version_of_a_deleted_object_is_found_if_the_bucket_lists_it` tests it on a mock. A trial on moto showed that a store may name no version at all while
versioning is suspended, and passed a dirty bucket, so the node then asks for the bucket's setting. Neither mock checks signatures.

**Still open.** The documented policy doesn't give that permission, so refusing a bucket without it would stop clean clouds at their upgrade. Each delete also leaves a marker in the listing, so it is given up after 30 s.
In both cases the node warns, and looks at current objects only.

No fix is possible without that listing. Take a bucket whose only versions are of deleted objects, and one that never had any, both suspended. A read of a version needs its id, which only the listing gives, so every other call gets the same answer from both.
The node must refuse the first and accept the second.

**Under a running node.** Versioning that is turned on later went unnoticed until a restart. Each collection now looks at one object that is written often, and fails if that has a version, which the log and `cellsync_upkeep_failures_total` show.
The node serves on, as stopping would erase nothing. The test is `collection_fails_once_versioning_is_turned_on_under_a_node`.

**Tests.** In `storage::absence`, `a_bucket_is_refused_while_it_has_versions_from_before_versioning_was_suspended`, `a_bucket_that_had_versioning_on_for_a_while_late_in_its_life_is_refused` and
`a_bucket_with_one_versioned_object_beyond_the_first_page_of_a_listing_is_refused` each failed before its step. `a_bucket_is_refused_if_all_its_objects_with_versions_have_been_deleted` is expected to fail. They use a mock: no real bucket was tried.

**Cost.** In a suspended bucket only, a start lists the store, and makes one request for each object that is newer than the last start, 128 at a time. At 20 ms a request and 100 ms a page, a million objects would take over four minutes. That is worked out, and not timed.
