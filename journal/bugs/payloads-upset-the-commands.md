# A tablet's payload failed `search`, or reached the terminal raw

**How it showed.** A hit with the key `$serde_json::private::RawValue` failed the command. `captures`, `search` and `count` printed U+009B, which terminals may obey. An independent test of access found it.

**Cause.** `RawValue` refuses that key, and JSON needn't escape U+007F to U+009F.

**Fix.** The answer is read as `RawJson`, and commands print those characters as escapes.

**Test.** `test_commands_print_any_payload_as_harmless_json`.

**Cost.** None.
