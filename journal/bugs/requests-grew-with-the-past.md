# Requests grew with a tablet's past, until none got through

**Found by.** Independent tests of access, of tablets and of apps.

**How it showed.** After 240 regions a tablet's polls got 413 in place of the order to wipe. After 120 regions or 260 opens, syncs of 10 KB moved
nothing, and neither did a link that cut after 4 KB. With 12 regions, such syncs never succeeded.

**Cause.** Each poll had a witness of every region ever seen, and a survey always asked 256 questions. An upload's announcements took no notice of the
budget either.

**Fix.** A request has at most eight witnesses. Questions and announcements take at most a third of the budget, and the questions are halved after a
cut. A node reads the longest poll of 0.3.0. A sync promises what the cloud had when it began, so it can't count an earlier call's polls. If polls
alone use up its budget, it now says how much to allow.

**Test.** `crates/field/tests/field/tablets/long_past.rs`.

**Cost.** A tablet with over eight regions may need several requests to show that the log of a region which it neither follows nor adds to has gone
back. A node reads up to 64 KiB of a refused poll, where it read 16.
