# A heading that looked like an id hid a missing last id

**Found by** a review of [the fix for headings](heading-hides-a-missing-id.md).

**How it showed.** For three vectors, an `--ids` file had the lines `asset`, `pump`, `valve` and an empty one. The import succeeded, and each vector got the id of the row above.

**Cause.** The heading passed for an id, and the missing id for an empty line that an editor left. A right file whose first id is `asset` has the same bytes, so the earlier rules about gaps and digits could never be enough.

**Fix.** The file has the heading `id`, or `--no-ids-heading` says that it has none. The count of ids then shows a missing one. The rules about gaps are gone, and so are the guesses at a pandas series' two columns.

**Test.** `test_a_heading_does_not_make_up_for_a_missing_id` and `tests/faults/clients/heading_like_an_id_hides_a_missing_last_id.py`.

**Found since.** Of the columns `_id,id` the first was taken, and now `id` is (`ids_file_gives_another_column_than_id.py`).

**Cost.** A bare list of ids needs the flag.
