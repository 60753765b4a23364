# A delete before a time took later records, and a word passed for a zone

**How it showed.** Independent tests of the clients and of other products' reports. `delete --filter` with `lt` removed a whole day of times as Go prints them, and a whole year for the limit `20250201T000000Z`. A filter for `2025-03-15T08:00:00Z TRIP` also found `… RESET`.

**Cause.** Whatever wasn't read as a time was compared with times as text. And any short word in capitals, or anything in brackets, was dropped as a zone's name.

**Fix.** A limit that is a time matches only times. One that looks like a time and isn't is refused. One that is a word matches no time, though it still orders other strings. The start of an ISO date is text to all, as before. Only the time zone database's own names may follow a zone, and Go's monotonic reading may follow those. An offset has no seconds.

A test of that fix found that a word still matched bare dates, so a delete before `20250301` took `2025-12-24`. It now matches none. Such a range reads the payloads of the strings that start with 19 or 20.
Refusing such limits would have broken the ranges of those whose payloads spell dates so. The tests are `a_limit_that_is_a_word_matches_no_bare_date_and_orders_every_other_string` and `delete_before_a_misspelt_date_takes_later_records.py`.

**An option that lost.** Reading the basic form as a time would give it two orders, as a bare date is compared with a time's text.

**Tests.** `no_word_after_a_time_passes_for_its_zone`, `a_range_never_compares_a_time_with_a_word_and_refuses_a_misspelt_one`, and in `tests/faults/answers` `delete_by_time_takes_later_records.py` and `a_word_after_a_time_passes_for_its_zone.py`. The model in `times.rs` has the new rule.

**Cost.** Tablets index their payloads again after the upgrade. A limit such as `2025-03-15T08` is now refused, and a record with a bare date no longer passes a limit that is a time.
