# The CSV id `1.0` stayed `1.0` beside an id such as `12`

**How it showed.** Two exports were joined, one with floats for ids. `--overwrite` then doubled their records. An independent tester of the clients found it.

**Cause.** Floats became whole numbers only if every id was one, and a float from 2^53 on didn't count as one.

**Fix.** They do unless some id has a fraction or is text. One that may have lost digits is refused.

**Test.** `test_float_ids_among_integers`.

**Cost.** None.
