# A data frame changed exported payloads

**How it showed.** An independent test of the clients followed step 2 of a change of model with pandas. The payload `rust` gained a pair of quotes, and a list became text.

**Cause.** An export marks its column as JSON, and pandas saves it as plain strings. The import read such text as JSON only if it was an object, and no flag asked for more.

**Fix.** `--json-payloads` reads the text as JSON, unless the file still has the mark. With no flag, a file is refused if every payload is JSON text and some are not objects. JSON Lines has numbers of its own, so there `"17"` alone raises no doubt.

**What was passed over.** Reading such a column as JSON unasked would turn asset numbers that are strings into numbers.

**Test.** `tests/faults/answers/pandas_turns_*.py` and `test_exported_payloads_come_back_from_a_data_frame`.

**Cost.** A table whose payloads are all strings of digits needs `--text-fields payload`. So does an export as JSON Lines whose payloads are all strings that hold JSON, among them a list or a quoted string.
