# Commands took a login page for the cloud's answer

**How it showed.** An independent tester of the clients put a proxy in front of the cloud that answers 200 with a login page. `export` and `bundle` replaced a good file with the page, and `revoke`, `keys revoke`, `reassign`, `ack` and
`region` exited 0 with nothing done. In Python, a reply that was cut within its headers gave an empty export.

**Cause.** A stream's end mark was checked only if the reply announced one, as 0.1.0 has none. Calls whose answer says nothing never read it.

**Fix.** A stream with no end mark must have a node's content type, and in Python a stated length or chunks. An answer that says only that a write is done must be an empty object, or have a field that a node's has.
Any JSON object passed at first, and any 202 meant that a command was still running. A second tester showed both with a gateway's page, so a 202 is now checked too.
A third showed that a page with an OAuth `state` still passed, and that Python's `retrain` took any object. Now `state` counts only in a 202, and only as `running`, and each answer that Python passes on must have a field of its own.

**Tests.** `a_login_page_is_no_success_and_replaces_no_file`, `a_login_page_in_json_is_no_success`, and those in `test_streams.py`.

**Cost.** None.
