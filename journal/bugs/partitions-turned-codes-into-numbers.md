# A partition's codes became numbers and nulls

**How it showed.** An independent test of clients found it, also in 0.3.0. Beside `bay=7`, the folder `bay=12E3` gave 12000.0, and `bay=NA` null.

**Cause.** A folder's name was read as a cell of CSV, which a person may have typed. A program writes it, and none spells a number or a null so.

**Fix.** Either spelling makes the field text, as Arrow reads it.
A second independent test found the same with `None`, `N/A` and `3E-2`, and that a name's spaces were trimmed. So only the nulls that writers spell are null now, and text is kept as it stands.

**Test.** `test_a_folders_code_stays_text_beside_a_number`, and `tests/faults/clients/partitions_turn_codes_into_numbers.py` and `partitions_still_change_some_codes.py`.

**Cost.** A program that names its folders itself, and writes Python's `None` there, gets text.
