# `record` gave another id's record behind nginx

**How it showed.** An independent test put the cloud under a prefix of nginx, which tidies paths. `docs//a.pdf` gave `docs/a.pdf`, and a tablet's `t/../u/photo` gave another tablet's record.

**Cause.** The id is in the path, and neither client compared the answer's.

**Fix.** An id with an empty step, `.` or `..` goes by a lookup, whose ids are in the body. Both clients refuse an answer for another id. A lookup shows a held capture in place of the record that it corrects, so only then is the path tried too.

**Test.** `tests/faults/answers/record_gives_another_id_behind_nginx.py`.

**Cost.** None for other ids.
