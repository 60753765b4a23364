# Suspending a bucket's versioning left objects that could never be erased

**How it showed.** A node refused a bucket with versioning on, and advised suspending it. It then started, though a delete only hides an object that was written before the suspension.

**Cause.** The start-up test looked only at an object that it had just written.

**Fix.** If that object shows that versioning is suspended, the node also lists up to 10,000 objects of each top-level folder, looks at 200 that are spread evenly by age, and refuses the bucket if any has a version. The error now advises a copy to a bucket without versioning.

Refusing every suspended bucket would be exact, but would turn away the clean ones that followed the old advice. Looking at every object would take many minutes at each start of a large store. The sample finds a store that was copied in, or that ran, while
versioning was on, unless that wrote under half a percent of each folder.
The first sample was the first 200 names, which missed a spell of versioning late in a store's life.

**Test.** `storage::absence::a_bucket_is_refused_while_it_has_versions_from_before_versioning_was_suspended`, and `so_is_one_that_had_versioning_on_for_a_while_late_in_its_life`, which both failed before. They use a mock: no real bucket was tried.

**Cost.** Up to about 2,000 more requests as a node starts, in a suspended bucket only.
