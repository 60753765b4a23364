# An .npz file's boxes were imported in place of its embeddings

**How it showed.** An independent tester of the clients saved `embeddings` of the shape (n, 1, d) beside `boxes` of (n, 4). With `--payload-fields`, the boxes became the vectors.

**Cause.** A file's only matrix was taken before any name was looked at.

**Fix.** An array of more axes that is named like a vector makes the names decide, and the file is then refused for its shape or as ambiguous. A tester of the fix found that this also refused a matrix that is itself named like a vector, which is taken again.

**Test.** `test_npz_embeddings_of_three_axes_lose_to_no_matrix`.

**Cost.** None.
