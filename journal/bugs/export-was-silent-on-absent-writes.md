# An export didn't warn of writes that an earlier open had missed

**How it showed.** By reading the code: `export --device` left out writes that waited for an unreadable list of what they had missed, and reported nothing.

**Cause.** A loss is described by the open that first meets it, and an export passed on only its own findings.

**Fix.** It also warns whenever the log lacks captures that searches should cover.

**Test.** `an_export_warns_of_captures_that_an_earlier_open_has_missed`.

**Cost.** None.
