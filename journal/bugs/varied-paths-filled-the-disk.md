# Payloads whose names vary filled the disk and slowed words

**How it showed.** Independent tests of access and of reported problems: 7 MB of captures took 366 MB on every tablet of their region, and a map by time made a search for a word hundreds of times slower.

**Cause.** Every path had a column that spelled it out, and a list of its own for each term.

**Fix.** After a shard's first 256 paths, a path gets a column only once 16 rows have had it. Until then one shared column notes which rows have its hash, and their words go under no field. A filter or a count reads those rows' payloads.
A plain limit on columns would have left a common field to be read from every payload, if it first came after a few wide records.

**Test.** `the_indexes_of_fields_and_words_grow_with_the_payloads_however_many_paths_those_have` and `filters_counts_and_words_are_exact_on_common_and_rare_paths`.

**Cost.** In a shard with over 256 paths, a condition reads up to 16 payloads, and more where hashes collide.
