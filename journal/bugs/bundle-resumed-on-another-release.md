# A bundle that was resumed on another release was corrupt

**How it showed.** An independent tester of the clients killed a c35b7ec node during `cellsync bundle`. The download went on at a new node, the command exited 0, and no tablet could seed from the file.

**Cause.** A download was resumed by version and offset, on the belief that a version's bundle is always the same bytes. Its head had since gained a provenance, which shifts all the rest.

**Fix.** A node names its layout in `cellsync-layout`, which is the digest of the head. Both clients give up unless the rest has the same one. Released clients can't be told, so while a node knows of an older one it
names no version to them, and they give up too. A second tester showed that a node which stops cleanly is forgotten at once. So before the store's
format has switched, they can't resume either in the five minutes after a node last saw an older one, or started.
An export is never resumed, and a tablet's downloads are checked by hash.

**Rejected.** Comparing some overlapping bytes: a short overlap can match inside a payload, and a long one never gets through a link that is cut often. Moving the provenance to the end would cost released tablets the hint.

**Tests.** `an_export_that_breaks_off_fails_and_a_bundle_goes_on`, `beside_an_older_node_only_a_client_that_compares_layouts_may_resume_a_bundle` and `test_a_bundle_is_not_resumed_in_another_layout`.

**Cost.** Such a download fails, and has to be run again.
