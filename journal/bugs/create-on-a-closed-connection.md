# A node often failed to start on MinIO

**How it showed.** An independent tester of the operator's tools saw 4 to 16 of 40 starts fail on a healthy MinIO, with "error sending request".

**Cause.** The start-up probe races creates. MinIO seems to close a connection after it has refused one, and the next create went out on that. The S3 client repeats every call whose connection breaks but a conditional `PUT`.

**Fix.** The store's layer sends such a create again, up to four times. That covers a write that has just lost a race too. A create that had landed then finds its own object and reports a loss, which its callers already allow for.

**Test.** `a_node_starts_and_writes_though_a_create_meets_a_closed_connection` failed before.

**Cost.** None while connections hold.
