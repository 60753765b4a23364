# An import altered four kinds of Parquet values

**How it showed.** An independent test of the clients saw each change in silence.

| Value | Cause | Fix |
| --- | --- | --- |
| A category `"1"` that named a folder became a number. | pandas doesn't save a category's type. | It is refused, unless the names can only be text. |
| A map kept the last of a key's values. | Its entries were collected into an object. | It is refused, as in JSON Lines. |
| A float16 of 0.1 became 0.099975586, in `.npz` files too. | It was printed as a float32. | It gets its own shortest decimal. |
| An INT96 timestamp lost its nanoseconds. | All were read as microseconds, to keep far years. | The file's values choose the unit, and one that needs both is refused. |

**Test.** The last four tests of `bindings/python/tests/test_two_readings.py`.

**Cost.** Categories of numbers need `astype(int)` before they name folders. INT96 columns are read once more whenever their file is opened.
