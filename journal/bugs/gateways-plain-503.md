# A gateway's 503 in plain text held a command for minutes

**How it showed.** Behind Envoy with its store down, `verify` still waited after a minute. With a page of HTML it failed in 6 s.

**Cause.** The earlier fix named the one type that it had seen, `text/html`. Every other 503 passed for S3's `SlowDown`, which is waited out for five minutes.

**Fix.** A 503 of any `text/` type but XML is a gateway's. One with no type, such as the answer to a `HEAD`, is still waited out.

**Test.** `tests/faults/clients/gateways_plain_503_holds_a_command_for_minutes.py`.

**Cost.** A store that sent its `SlowDown` as plain text would get only the ordinary retries. The unit tests' mock did that, and now names XML as S3 does.
