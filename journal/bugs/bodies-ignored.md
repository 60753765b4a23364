# Calls that take no body ignored one

**How it showed.** `DELETE /v1/regions/r` with `{"ids": ["3"]}` deleted the region, and a revocation with `{"wipe": true}` ordered no wipe. An independent test of clients and files found it.

**Cause.** Unknown fields were refused by each handler's parser, and these handlers had none.

**Fix.** One step before every admin route refuses fields in the body of a GET, a DELETE or a retrain. A tablet's two GET routes do the same. `{}` and `null` still pass.

**Test.** `test_a_call_that_takes_no_body_refuses_fields`.

**Cost.** None.
