# A node parsed millions of ids before it refused them

**How it showed.** A delete of 22 million ids took 1.3 GB before its 413.

**Cause.** Lists were counted after parsing, and a short string takes ten times its text.

**Fix.** `Counted` in `crates/server` keeps a list's items up to its limit, and only counts the rest. Changes, enrolments and a device's
regions use it, and so does the search for the record that an error message names.

**Test.** `a_list_is_refused_without_making_the_items_past_its_limit`.

**Cost.** A device with over 256 regions gets 413, where it got 400.
