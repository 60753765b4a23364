# A poll that was dated in the future hid all later ones

**How it showed.** A node's calendar was a year ahead for one poll. The status then showed that poll's state for a year, and the tablet never counted as silent. A calendar
that was behind made a working tablet silent, or a refused token look accepted.

**Cause.** Nodes' reports were merged, and aged, by their calendars.

**Fix.** A report has a `Moment`: the store's time, which orders and ages it, and the calendar's date, which is only shown. Earlier releases read these objects, so the
store's times follow the old value as a list. A report of theirs that is dated in the future gives way to any other.

That was not enough. A node that starts with a wrong calendar is up to an hour off the others, who caught up only through slots or every half hour. Pings now carry the store's time.

Storing only the store's time, and working the date back from the reader's calendar, was simpler. But after an outage of the whole cloud it would show dates that are too late.

**Tests.** In `crates/cloud/tests/node/storage/dates.rs`: `the_status_shows_a_tablets_last_poll_and_its_silence_whatever_the_calendars`,
`a_report_that_an_earlier_release_dated_in_the_future_hides_no_later_one` and `nodes_agree_on_what_came_last_though_one_started_with_a_wrong_calendar`. All failed before.

**Cost.** Seven bytes for each report and use of a token, and about 25 in a ping. Days in which no node ran don't count towards a tablet's silence.
