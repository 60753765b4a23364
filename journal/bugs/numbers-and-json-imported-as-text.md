# Numbers and JSON were imported as text

**How it showed.** An independent tester of the clients imported ordinary files with no error, and filters then found nothing. They were a Parquet file from fastparquet with lists and places,
a CSV column of numbers such as `.25` or `+3.5`, and a CSV column of JSON objects with one `NaN`.

**Cause.** Arrow's reader knows a JSON column only by its logical type, and fastparquet writes only the older converted type. A CSV cell counted as a number or as JSON only in JSON's strict spelling,
and one cell that didn't made its whole column text. Only a column of numbers was guarded against that.

**Fix.** The converted type counts too. Numbers are respelled, and `NaN` inside JSON becomes null, as it does in JSON Lines. A column that is mostly JSON but not all is refused.
A whole number with a plus is ambiguous, since it may be a telephone number or a country's code. It is a number only beside other numbers, and up to seven digits.

**What failed.** A tester of the fix found that it made `+1.2125550100`, a telephone number, into a float, and refused a column of dialling codes and one of Python's lists with a `nan`. A long number with a plus is now
as ambiguous as a whole one, neither counts towards "mostly numbers", and `nan` and `None` in a list with no text are null.

**Tests.** `test_numbers_and_json_in_other_spellings` and `test_a_json_column_that_has_only_the_older_mark`.

**Cost.** Such columns change their type at the next import, and a mixed column of JSON needs `--text-fields`.
