# Suspending a bucket's versioning left objects that could never be erased

**How it showed.** A node refused a bucket with versioning on, and advised suspending it. It then started, though a delete only hides an object that was written before the suspension.

**Cause.** The start-up test looked only at an object that it had just written.

**Fix.** If that object shows that versioning is suspended, the node also looks at the first 200 objects of each top-level folder, and refuses the bucket if any has a version. The error now advises a copy to a bucket without versioning.

Refusing every suspended bucket would be exact, but would turn away the clean ones that followed the old advice. Looking at every object would take many minutes at each start of a large store. The sample finds a store that was copied in, or that ran, while
versioning was on, unless all those objects come late in each folder's listing.

**Test.** `storage::absence::a_bucket_is_refused_while_it_has_versions_from_before_versioning_was_suspended`, which failed before. It is a mock: no real bucket was tried.

**Cost.** Up to about 2,000 more requests as a node starts, in a suspended bucket only.
