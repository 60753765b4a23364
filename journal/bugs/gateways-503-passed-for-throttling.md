# A gateway's 503 passed for a request to slow down

**How it showed.** An independent reading of other software's documents found it. On a mock of a gateway whose store is down, a read with a deadline of 2 s had not failed after two minutes.

**Cause.** Every 503 was repeated for five minutes, as S3's own must be.

**Fix.** A 503 that is a page of HTML fails like any other 5xx.

**Test.** `a_gateways_page_for_a_store_that_is_down_is_no_request_to_slow_down`.

**Cost.** A proxy that throttles with such a page gets only the usual retries. With 429 it is still waited for.
