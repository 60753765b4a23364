# One payload blocked its region's feed and exports for good

**How it showed.** A capture's payload had an object whose first key was `$serde_json::private::RawValue`. The add and the sync
succeeded. Then the feed, exports and tablets' lists failed, and filters missed the record.

**Cause.** A write is checked by parsing it as a `Value`, which takes that key. Readers passed payloads on as `RawValue`, which refuses it.

**Fix.** Readers use `RawJson` in `crates/index`, which passes text through `serde_json` by the same mark and refuses no key. Refusing
such payloads would not have helped those already stored, and would have stranded captures that tablets had saved. Stored field
indexes lack such records' fields, so their layout's number is raised, and upkeep makes them again.

**Writes.** The promise check then found that a write was still checked as a `Value`, which refuses an object that starts with that key unless its one value is a string of JSON. It is now checked by a visitor that
keeps nothing, with the same limits on depth, numbers and strings. `IgnoredAny` would not do, as it has none of those. The importer's JSON cells and the comparison of a retried add use `RawJson` too.

Released nodes still refuse such a capture. A tablet that gets that refusal keeps the capture pending, says that the nodes need an upgrade, and tries again every 30 s. Its later captures wait behind it.
Going by the refusal's text alone would have retried a payload that is really bad for ever, so the tablet runs the old check itself.

**Tests.** `a_payload_may_have_any_value_under_the_key_by_which_serde_json_marks_raw_text`, `a_payload_that_an_earlier_release_refuses_stays_pending_until_a_node_takes_it`,
`a_payload_may_have_the_key_by_which_serde_json_marks_raw_text`, `a_payload_with_any_key_can_be_read_back_and_promoted`, and
three cases of `values_are_compared_by_type_and_exact_value`.

**Cost.** After an upgrade, filtered searches are right but slow until upkeep has indexed the records again, with no download.
`RawJson` relies on a name that is private to `serde_json`; the first test fails if that changes. Tablets of older releases still can't list such a record.
