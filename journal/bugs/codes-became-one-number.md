# A CSV import turned distinct codes into one number

**How it showed.** An independent test of clients and files found it: `1E3`, `10E2` and `1000` became one value, as did `2.0` and `2.00`. The id `110.000` became `110`.

**Cause.** The check for two readings passed over exponents and whole numbers, and ids had none.

**Fix.** Each is now refused with a message, unless another cell settles the reading.

**Test.** `test_a_column_with_two_readings_needs_a_choice` and `test_an_id_whose_point_may_mark_thousands_is_refused`, and `tests/faults/clients/import_turns_distinct_codes_into_one_number.py`.

**Cost.** None.
