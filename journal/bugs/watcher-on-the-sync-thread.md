# A watcher that called its device panicked or hung

**How it showed.** A watcher that closed the device panicked, and one that synced hung past both timeouts. A blocking sync inside the `futures` executor panicked.

**Cause.** Watchers ran on the device's own thread, which those calls wait for. And that executor refuses to nest.

**Fix.** Progress goes through a channel to the caller, which calls the watcher. Blocking calls wait with `pollster`, which may nest.
The first channel queued every report, so a watcher that took a second kept its sync five times past its timeout. Only the newest waits now.

**Tests.** `a_watcher_may_call_the_device`, `a_slow_watcher_is_spared_the_reports_that_piled_up_meanwhile` and `a_blocking_sync_may_be_called_from_an_executor`.

**Cost.** One small dependency. A slow watcher misses reports, and delays the return of its sync by two calls at most.
