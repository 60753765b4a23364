# A tablet parsed 22 million ids before it refused them

**How it showed.** A delete that was under the limit for a body, but far over that for ids, took more than a gigabyte before its 413.

**Cause.** The list was counted after it had been made, and a short id takes ten times its text in memory.

**Fix.** The local API's adds and deletes use the same counting lists as a node's, which keep no item past the limit.

**Test.** `a_list_that_is_far_too_long_is_refused_before_its_items_take_memory`, in `crates/cli/tests/commands/device.rs`.

**Cost.** None.
