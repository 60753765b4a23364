# CSV cells with two readings were guessed

**How it showed.** `110.000` in a file with semicolons became 110, and `1.1` and `1.10` became one number. DuckDB's `[rust, leak]` and Python's `[None, 'rust']` became strings, so filters missed them. An independent test of the back office, and one of clients and files, found it.

**Cause.** A column's type was the narrowest that fitted its cells, and nothing asked whether another reading fitted too.

**Fix.** Three kinds of column are refused, and the message names the line and the ways on.

- Numbers whose points may all mark thousands, in a file with semicolons, or where `110.000` stands beside a bare `400`. One cell such as `0.125` settles it.
- Numbers with a fraction in two spellings. Folders named `firmware=1.1` and `firmware=1.10` are text, as one number would have one folder.
- Text that is mostly in brackets, and has a list that isn't JSON. It isn't parsed, as its items' types and ends are lost with their quotes.

**Test.** `test_a_column_with_two_readings_needs_a_choice`, `test_other_cells_may_settle_a_columns_reading` and `test_folders_that_spell_one_number_in_two_ways_are_text`.

**Cost.** Some files that were read rightly by luck are refused. A column with uneven decimals and a trailing zero takes one more pass, and about 30 bytes for each distinct value.
