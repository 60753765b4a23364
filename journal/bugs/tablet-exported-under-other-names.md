# A tablet's export wrote JSON Lines under other formats' names

**How it showed.** An independent test of clients and files found it in the first fixes: `cellsync-device export DIR x.jsonl.gz` and Python's `Device.export` wrote plain JSON Lines.

**Cause.** The check of the name was in the commands, and not in `Device::export`.

**Fix.** It is there now, so every binding has it.

**Test.** `tests/faults/clients/tablet_exports_json_under_other_formats_names.py`.

**Cost.** None.
