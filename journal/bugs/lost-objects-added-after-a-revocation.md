# Lost objects that were put back after a revocation left no known way out

**Found by** an independent test. With 0.4.0 the cloud opened.

**How it showed.** A closed cloud revokes a key, and the operator then puts the lost objects back. If only the missing ones are added, no node starts, and both kinds of restore say that the control log's chain is broken.
If everything is copied over, the cloud stayed closed in 3 runs of 12, and `restore --lost-store` asks for `--accept-loss`.

**Cause.** A revocation fences every log, and its slots take the names of lost ones. The added slots don't follow from those. A copy over them removes a slot that a node may have noted in its cache, and nothing tells that from a lost write.

**Fix.** A restore that meets damage beside pending revocations names the way out, which the manual has too: restore a copy of the old store, with the closed store's `revocations/`.
Mending in place would have to choose between two branches of each log, so it was not tried. The cost is a copy of the store, and any writes that the snapshot took before it closed.

**Tests.** `tests/faults/operations/adding_lost_objects_after_a_revocation_stops_every_restore.py` follows the refusal's steps.
`putting_objects_back_undoes_a_revocation.py` now lets a copy over everything leave the cloud closed. It requires that the revocations hold meanwhile, and that a restore then opens the cloud.
