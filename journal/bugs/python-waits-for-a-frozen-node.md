# Python's client waited ten minutes for a frozen node

**How it showed.** The promotion job stood still although its other URL answered, and Ctrl-C didn't end it. An independent test of clients and files found it.

**Cause.** Every attempt had the whole of `timeout_s`, and the thread that reads ahead was joined at exit.

**Fix.** A node may be silent for 15 s, or 120 s in a download. The wait doubles after each timeout, and the last attempt has all of `timeout_s`. The thread is a daemon.
Asking `/healthz` meanwhile, as the commands do, would take a thread for each request.

**Test.** `test_a_call_leaves_a_silent_node_for_the_next` and `test_a_job_exits_while_its_next_page_gets_no_answer`.

**Cost.** A call that rightly takes over 15 s is sent again under the same key. An export fails if it stalls for 120 s.
