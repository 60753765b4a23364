# A watcher that called its device panicked or hung

**How it showed.** A watcher that closed the device panicked, and one that synced hung past both timeouts. A blocking sync inside the `futures` executor panicked.

**Cause.** Watchers ran on the device's own thread, which those calls wait for. And that executor refuses to nest.

**Fix.** Progress goes through a channel to the caller, which calls the watcher. Blocking calls wait with `pollster`, which may nest.

**Tests.** `a_watcher_may_call_the_device` and `a_blocking_sync_may_be_called_from_an_executor`.

**Cost.** One small dependency. A slow watcher now delays the return of its sync, and no longer the sync itself.
