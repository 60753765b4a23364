# A partitioned frame's default index went to other rows

**How it showed.** An independent test of clients found it, also in 0.3.0. A frame with no column of ids was saved with `partition_cols`, and each of its 100 ids got another row, with exit 0.

**Cause.** A default index that pandas had not saved was made again by counting rows. That is right for parts that were only cut, but partitioning reorders them.

**Fix.** In a partition, a default index counts as lost like any other range. The refusal says to save the frame with `index=True`.

**Test.** `test_a_partitioned_frames_default_index_gives_no_other_row_its_id`, and `tests/faults/clients/partitioned_frames_index_goes_to_other_rows.py`.

**Cost.** Such a folder must be saved again.
