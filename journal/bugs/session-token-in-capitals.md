# A session token in capitals was dropped

**How it showed.** With `AWS_SESSION_TOKEN` in the file of keys, no request had the token. An independent test of clients and files found it.

**Cause.** Settings' names were compared exactly.

**Fix.** They are compared in any case.

**Test.** `settings_are_named_in_any_case`.

**Cost.** None.
