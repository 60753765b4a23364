# fastparquet's durations and partitions got other types than Arrow's

**How it showed.** An independent tester of the clients saved one frame with both engines. From fastparquet an hour became `"01:00:00"`, a day was refused, a partition of text became numbers, and one of timestamps had no `Z`.

**Cause.** fastparquet saves a duration as a time of day, describes partitions in a list of their own, and puts a `T` in their timestamps.

**Fix.** The pandas metadata decides in each case.

**Test.** `test_durations_and_folders_as_fastparquet_saves_them`, which fails without the fix. Its files are made with Arrow in fastparquet's shape, and the tester's script passes on real ones.

**Cost.** Files that were imported before have the old forms until they are imported again.
