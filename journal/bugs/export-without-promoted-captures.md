# A tablet's export left out promoted captures

**What went wrong.** An independent test of tablets' writes found that it lacked just the captures that the back office had chosen.

**The cause.** They were left out on purpose, though the export is for when the cloud is gone, and the manual promises them.

**The fix.** They are exported.

**The tests.** `an_export_has_a_capture_that_has_been_promoted`.

**What it costs, and what is left.** Importing that file into a cloud that has them needs `--overwrite`, as for shared captures.
