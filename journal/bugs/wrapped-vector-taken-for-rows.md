# A CSV file whose first column held NumPy vectors was refused

**How it showed.** An independent tester of the clients got "could be one row or several" for a plain pandas file that c35b7ec imports. It was a regression from the check for rows inside a stray quote.

**Cause.** NumPy wraps a vector over several lines. Each inner line is a list of numbers, and in the first column it stands where a row's vector would. So did two lines of telephone numbers in a note.

**Fix.** If the row's vector has brackets, only a line whose vector has them too counts as another row.

**Test.** `test_a_first_column_of_vectors_beside_lines_of_numbers`, which fails without the fix.

**Cost.** None.
