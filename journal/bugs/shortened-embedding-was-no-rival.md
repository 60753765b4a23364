# Two plot coordinates were imported in place of an embedding that NumPy had shortened

**How it showed.** An independent tester of the clients imported a CSV file with `ada_embedding`, `umap_1` and `umap_2`. With 20 values in the embedding it was refused as ambiguous. With 1,536 it succeeded, and fixed the collection at two dimensions.

**Cause.** NumPy prints over 1,000 values as `[a b c ... x y z]`. A cell that couldn't be parsed counted as no list, so the numbered columns had no rival.

**Fix.** Such a cell counts as a list of over 1,000 numbers, in every check for rivals. A tester of the fix found that it missed prints that wrap or have two axes, and took the text `[1, 2, ..., 10]` for one. It now goes by NumPy's three numbers at each end.

**Test.** `test_an_embedding_that_numpy_shortened_is_a_rival_of_numbered_columns`, which fails without the fix.

**Cost.** None.
