# `enroll --region North`, typed for `north`, made a region that shares

**How it showed.** The command warned and succeeded. The tablet's captures then made a new region, which shared them, although `north` held.

**Cause.** Only `enroll --from` compared the names, and the cloud never did.

**Fix.** `Cloud::check_spelling` refuses a name that no region has, if a region has it in another case. Enrolments and every write that makes a region ask it. A deleted region counts as none.
A name that a tablet already has is let through, as a saved capture must never be refused.

**Test.** `a_new_regions_name_may_not_differ_from_a_regions_only_by_case` and `a_tablet_that_had_its_region_before_a_twin_of_that_name_was_made_still_uploads`.

**Found since.** `import --dry-run` sends nothing for a new region and so accepted such a name (`dry_run_accepts_a_region_in_another_case.py`).
The command first judged that by the status, which counts revoked tablets and lacks former regions. Now the cloud's 404 for the region says so, which a read-only key gets too (`a_dry_run_judges_the_case_of_a_name_that_a_tablet_has_had_as_the_import_does`).

**Cost.** Each admin write compares its region's name with the others in memory. A pair can still come about if neither region existed when the tablet was enrolled, or if both are made at the same moment.
