# The OpenAPI document lacked the code `contended`

**Found by** a review of the docs.

**How it showed.** The changelog named a new code of 503, and `docs/openapi.yaml` didn't.

**Cause.** The document described no error's code.

**Fix.** It names the three codes that an admin request's 503 may have, and what to do about each.

**Test.** `the_openapi_document_names_each_code_of_a_503`.

**Cost.** None.
