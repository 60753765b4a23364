# A region's easy records hid a hard kind from its trial

**Found by** an independent test of recall.

**How it showed.** One record in twenty had −9999 for its missing readings. Searches for such records got a recall of 0.87.

**Cause.** The trial took the mean loss of 128 records of every kind, and gave bits to all of the region or to none of it.

**Fix.** The encoder [tries each fresh record as a query in its group](../finer-codes-in-slices.md#who-chooses-the-bits), and gives bits to the hard ones and their hits alone. Recall is now 0.99.

**Cost.** Ordinary records take the same bytes. Vectors with exact ties, such as binary ones, have the cloud read up to twenty originals for each insert.

**Tests.** `tests/faults/answers/easy_records_hide_a_hard_kind_from_the_trial.py`, `a_rare_hard_kind_keeps_recall_and_pays_only_for_itself` and `a_hard_kind_that_comes_one_record_at_a_time_keeps_recall`.
