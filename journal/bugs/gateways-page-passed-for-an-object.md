# A gateway's page passed for an object of the store

**How it showed.** An independent check of the promises put a gateway before the bucket, which answered one read with its page and a success. A node then erased 300 held captures that nobody had acknowledged. In other runs a tablet set its delete aside for an hour, a rollback was refused for good, and a log got a floor that other nodes never found.

**Cause.** The transport refused a page in answer to a write or a listing, but not to a read. There it passed for an object that exists and is damaged, and callers take damage for lasting. The loss had a second cause: one byte of a slot's attachment counted as proof that its uploads had been copied.

**Fix.** A read whose answer is HTML is a broken transfer and is repeated. Only a file may have that type, if the answer names its request as a store's does. An attachment is read whole and checked before its uploads are erased, and is mended from them if it is wrong.

**Tests.** `a_gateways_page_does_not_pass_for_an_object_that_is_read`, and in `tests/faults/cloud` the three `one_page_from_a_gateway_…` and `gateways_page_hides_a_logs_floors_from_other_nodes.py`.

**Cost.** An attachment that exists already is read once more. A page of another type than HTML still passes for damage, but erases nothing.
