# Records of a new kind escaped the recall check

## How it showed

An independent tester of recall wrote 4,000 shifted unit vectors beside 20,000 texts. Means of 100 of them got 0.87, and 0.97 if all came in one import.

## Cause

Only the recall check knows of probes, and it waited until a quarter of the region was new.

## Fix

It waits for a sixteenth, and the case gets 0.978. That narrows the gap and doesn't close it. The check reads every original, so it can't run for each write, and its sample would not show a few new records.
[Keeping a code's distance from its anchor](means-in-a-thin-shell.md#small-shells) needs no check, and covers a part of the rest.

## Tests

`codes_are_measured_once_a_sixteenth_of_a_region_is_new` failed before. `codes_are_measured_for_fewer_records_of_what_may_be_a_new_kind` is expected to fail.

## Cost

A region that grows or changes is read whole four times as often. That was not timed.

**Since then,** [each batch of new records is checked](../batch-check.md), and the test that was expected to fail passes as a test of recall.
