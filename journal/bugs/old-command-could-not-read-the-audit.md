# The command of 0.5.0 couldn't read the audit

**Found by** an independent test of this release's fixes of files.

**How it showed.** Once anybody had shared or deleted a file, `cellsync audit` of 0.5.0 failed on that page.

**Cause.** Such entries were stored as `change`, for the sake of older nodes, but were served with three new actions. Older clients know a closed list.

**Fix.** They are served as they are stored: a `change` whose subject begins with `share_files:`, `delete_files:` or `drop_file:`. The three actions and the unpacking are gone.

**Tests.** `tests/faults/files/old_command_cannot_read_the_audit.py`, and `a_delete_by_name_beats_a_share_and_an_upload_and_only_a_put_undoes_it`.

**Cost.** A program picks those entries by their subject.
