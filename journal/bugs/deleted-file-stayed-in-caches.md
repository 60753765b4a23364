# A deleted file stayed in tablets' caches

**Found by** an independent test that followed earlier testers' leads.

**How it showed.** A tablet returned a photo that the office had deleted, after a sync of files and a move with `--drop-first`.

**Cause.** Only a wipe or an eviction took a file out of the cache.

**Fix.** `--drop-first` empties the cache. A cached name that is wanted again is asked about, after all the files that are lacking, and the cloud's reply says if it was deleted by name. No copy is kept of an upload that the cloud has dropped for that reason.

Dropping every cached file that the cloud doesn't share lost. It would take a tablet's own held photos and a depot's files, which it can't fetch again.

**Test.** Two in `crates/field/tests/field/files/unsent.rs`, and `tests/faults/files/deleted_file_stays_in_tablets_caches.py`.

**Cost.** One small request for each cached name that is wanted again. A file that nobody wants again stays until it is evicted. After `--drop-first` the app must want the files of its other regions again.
