# `--list-fields` refused NumPy's lists of strings

**How it showed.** An independent test of the clients found that `['rust' 'leak']` and `{'a': nan, 'b': 'y'}` were refused, and that other formats than CSV ignored the flag.

**Cause.** Python's lists were read by replacing characters, and NumPy's by a second reader that knew only numbers.

**Fix.** One reader of tokens replaces both. The flag is refused where it can't apply.

**Test.** `tests/faults/answers/list_fields_refuses_*.py` and `test_lists_are_read_as_python_and_numpy_print_them`.

**Cost.** A job that gives the flag for Parquet or JSON Lines must leave it out.
