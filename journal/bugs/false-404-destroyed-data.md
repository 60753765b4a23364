# A moment of 404s had a node destroy confirmed data

**How it showed.** An independent tester of the operator's tools put a gateway before MinIO, and had it answer 404 `NoSuchBucket` for half a second. A node deleted a slot that another had built on,
so a confirmed write was lost. A sweep replaced held captures with zeros. A node that was catching up took the 404 for the end of the control log, and let a revoked key in.

**Cause.** Every 404 passed for a missing object, and two steps that can't be undone went by a single look.

**Fix.** The store's layer decides once. `NoSuchBucket` is never a missing object. Once the store has been seen to say `NoSuchKey`, no 404 without that code is one either, so a gateway's own page is an error too.
The answer to a `HEAD` has no code, so a `GET` confirms it. Requiring the code from the start would have stopped the nodes of a store whose proxy strips it.

Before a node deletes a slot that follows nothing, or gives an upload up, it also checks the store's identity and looks again.

**Tests.** `a_slot_is_kept_though_the_one_before_seems_missing_for_a_moment`, `an_object_that_seems_missing_for_a_moment_is_not_given_up` and
`a_store_that_has_given_its_code_for_a_missing_object_must_always_give_it`.

**Cost.** A `HEAD` of a missing object takes two calls. Behind a proxy that always strips the code, a false 404 can still pass for the end of a log. Behind one that strips it only sometimes, those calls fail.
