# A dry run accepted another model

**How it showed.** An independent test of the clients gave `--dry-run` a wrong `--model` for an empty region. It succeeded, and the import was refused.

**Cause.** For such a region the dry run sends only GETs, which carry no model.

**Fix.** It compares the model with the collection's, which it has read already. Asking the cloud for a preview would shut out read-only keys again.

**Test.** `tests/faults/answers/dry_run_accepts_another_model.py`.

**Cost.** None.
