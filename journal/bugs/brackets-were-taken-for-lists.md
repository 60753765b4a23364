# A CSV column of words such as `[REDACTED]` was refused

**How it showed.** The import asked for `--text-fields`, though 0.3.0 had read the file rightly. NumPy's lists of booleans became text all the same.

**Cause.** The import guessed from brackets, commas and quotes whether a cell was meant as a list. Each new rule misjudged other files.

**Fix.** A cell is a list only if it is JSON, or `--list-fields` names its column. A named column's unreadable cell is refused. The guesses are gone.

**Test.** `test_a_cell_is_a_list_only_if_it_is_json_or_its_column_is_named` and `tests/faults/clients/files_with_one_reading_are_refused.py`.

**Found since.** The note looked only at a column's first text, so a `-` above the lists hid it, and now any cell in brackets brings it (`lists_after_a_dash_become_text_unremarked.py`).

**Cost.** The lists of strings that pandas writes are text without the flag. The command notes a column that is text because of a cell in brackets.
