# A retry's refusal hid a write that had happened

**How it showed.** In an independent test of the clients, a write's answer was lost, and the client's own retry got 401, or a gateway's 403. Python and the commands said that nothing had changed. `enroll --from` dropped its saved request, and so its tokens.

**Cause.** The clients passed on the last try's status. [An earlier fix](refused-repeat-lost-tokens.md) had mended only the 401 of an enrolment.

**Fix.** A client notes when a try of a write got no answer, a 202 or a 5xx. After that, only a node's own 400, 404, 409 or 413 is a refusal. Any other is `CloudError` or `ClientError::InDoubt`. An enrolment or an import never drops its note for a gateway's page.

**What is left.** During an upgrade, an older node may answer the retry with 400 or 404 for a field or a route that it lacks.

**Test.** `retry_reports_a_refusal_*.py` and `gateways_403_*.py` in `tests/faults/clients`, and `test_a_retrys_refusal_says_that_nothing_has_changed_only_if_that_is_known`.

**Cost.** `ClientError` has one more variant.
