# A range of times depended on how they were spelled

**How it showed.** A range of two days found 30 of 60 records if its limits came from Python's `isoformat` or from Java, and none of a CSV file's times, which have a space for the `T`.

**Cause.** Times were compared as text. Only the decimals of those that end in `Z` were [compared by value](imported-timestamps.md), by listing their spellings.

**Fix.** A field that has any time in a shard gets a second column, of all its strings by zone and then by clock. A filter turns its limits into each zone's clock, so a range is one range of keys for each zone. The listing of spellings is gone.
A time with no zone is compared by its clock alone, as its text was before. Matching nothing would have emptied the answers of filters that work.

**What was dropped.** A column of instants can't answer a range with a time at one end and a bare date at the other, since the date means the day in the value's own zone. Reading the payloads of the days around each limit needs no column, but costs thousands of reads.

**Tests.** `crates/index/tests/storage/times.rs`, and `one_utc_time_in_two_spellings_is_filtered_wrongly.py`.

**Found since.** The end of the window `2025-03-15 08:00-12:00` was read as an offset, so after a space an offset now needs seconds before it (`time_window_equals_other_windows.py`).

**Cost.** A field of times is indexed twice, which wasn't measured. Tablets index their records again, with no download. A range with a time and a longer limit that is no time, such as `2025-03-15T08`, reads the payloads of its matches.
