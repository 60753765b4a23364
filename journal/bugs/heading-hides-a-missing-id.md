# A heading made up for a missing id

**How it showed.** An `--ids` file with the heading `asset` and one empty row gave 900 of 1,000 vectors a neighbour's id. An independent test of clients and files found it.

**Cause.** The heading was taken for an id and the empty row was passed over, so the count was right.

**Fix.** A file with no known heading is refused if it has a blank line between ids, or an empty cell anywhere after the first. Empty lines at the end count too if the first line has no digit and the second has one.
With a known heading, the count shows a missing id. A heading that looks like the ids, with only the last id missing and written as an empty line, [can't be told](heading-like-an-id.md) from a clean file that ends in an empty line.

**Test.** `test_a_heading_does_not_make_up_for_a_missing_id`.

**Cost.** A list with blank lines in it needs the heading `id`.
