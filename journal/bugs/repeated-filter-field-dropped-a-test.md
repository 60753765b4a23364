# A filter with one field twice dropped its first test

**How it showed.** An independent tester of the clients sent `{"year": {"gte": 2000}, "year": {"lt": 2010}}`, and got records from before 2000.

**Cause.** Each object of a filter was read into a map, which keeps the last of a name.

**Fix.** A repeated name is refused at any level, as it is elsewhere in a request.

**Test.** `a_field_that_is_given_twice_is_refused`.

**Cost.** Such a filter, which used to be answered, now gets an error.
