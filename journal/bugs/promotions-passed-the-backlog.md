# Promotions kept an import out, and passed the limit on unpublished records

**How it showed.** An independent test of the cloud found both in 0.3.0: beside the manual's promotion job an import was still trying after 120 s, and 280,000 promoted records were unpublished at once.

**Cause.** Promotions went straight to the log, past the gate that limits the back office's other writes, and that an import closes while it is checked again.

**Fix.** They go through that gate.

**Test.** `promotions_wait_while_the_limit_of_unpublished_records_is_reached`, and `tests/faults/cloud/promotions_starve_an_import.py` and `promotions_pass_the_backlog_limit.py`.

**Cost.** A promotion can get 429 after waiting 20 s.
