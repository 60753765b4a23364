# A tablet on a read-only disk could not be exported or verified

**How it showed.** Linux remounts a failing disk read-only. `export --device` and `verify` then failed, just when they were needed.

**Cause.** They wrote nothing, but `Disk::open` opens every file to read and write.

**Fix.** Both now run on `Host::read_only`, a view that opens files only to read and refuses every change. A fallback in `open`
would have been shorter, but would let a running device start on files that it can't write.

**Test.** `reading_a_closed_tablet_opens_nothing_to_write`, in `crates/cli/tests/commands/export.rs`. Permissions don't bind root
and a mount needs root, so it asks inotify how the files were opened.

**Cost.** None.
