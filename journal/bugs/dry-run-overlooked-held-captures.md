# A dry run overlooked held captures

**How it showed.** An independent test of clients and files found it in the first fixes: `import --dry-run` said "change 0" for an import that overwrote three held captures.

**Cause.** The command skipped the cloud's preview for a region whose count was 0, and held captures aren't counted.

**Fix.** It skips that only if the region has never had a capture. The first fix asked whether the cloud had any device, and an independent test found that a read-only key then got 403 for an empty region.

**Test.** `tests/faults/clients/dry_run_overlooks_held_captures.py`.

**Cost.** A dry run into a region that has had captures needs an admin key, as one into a region with records does.
