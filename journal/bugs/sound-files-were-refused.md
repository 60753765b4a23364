# `import` refused files that have one reading

**How it showed.** An independent test of the first fixes found it: a column of notes such as `[URGENT] leak [JS]` was refused as lists, and so was a frame with a column of payloads and its row numbers as a level of its index.

**Cause.** The check for lists looked only at a cell's first and last characters. And every level of an index had become a field.

**Fix.** A cell whose first bracket closes before its end is text. Beside a column of payloads, a level that only counts rows is left out. A column of single words in brackets, such as `[REDACTED]`, is still refused, since DuckDB writes a list of one word just so. Taking it for text would turn such lists into strings in silence, so that case of the script stays open. Only a guess, such as one at capitals, could tell `[REDACTED]` from `[rust]`.

**Test.** `test_other_cells_may_settle_a_columns_reading`, and `tests/faults/clients/files_with_one_reading_are_refused.py`.

**Cost.** Such a column needs a flag that it didn't in 0.3.0.
