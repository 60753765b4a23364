# A delete by filter, and a change of model, ended tablets' corrections

**How it showed.** Independent tests of the back office. `delete --filter` removed a record that was corrected while its prompt waited, and a held correction that never matched. The version that it named for a rollback lacked records that arrived during its list. The manual's daily step for a change of model ended a held correction.

**Cause.** Each read records, and later wrote bare ids.

**Fix.** They [write on a condition](../writing-on-a-condition.md). The command names the ids that it left, and the version just before its first write.

**Tests.** `crates/cloud/tests/node/conditions.rs`, and in `tests/faults/writes` both `delete_by_filter_…`, `delete_names_a_version_that_lacks_its_records.py` and `carrying_changes_over_ends_a_correction.py`. The last has its own copy of the manual's step, which gained the condition as the manual did.

**Cost.** A delete by filter needs the region's writer upgraded, and fails if an import or a rollback overtakes it.
