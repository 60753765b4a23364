# A heading that looks like an id hides a missing last id

**Found by** a review of [the fix for headings](heading-hides-a-missing-id.md).

**How it shows.** For three vectors, an `--ids` file has the lines `asset`, `pump`, `valve` and an empty one. The import succeeds, and each vector gets the id of the row above.

**Cause.** The heading passes for an id, and the missing id for an empty line that an editor left.

**Why no rule can mend it.** A right file whose first id is `asset` has the same bytes, so only a refusal of both is safe. Refusing a last empty line would turn away files that 0.3.0 read rightly.
It would also leave the file whose last line is missing altogether, which has the form of every plain list of ids. Only a compulsory heading would close that.
The heading `id` settles it, and `--dry-run` shows the first row's id.

**Test.** `tests/faults/clients/heading_like_an_id_hides_a_missing_last_id.py` is expected to fail.
