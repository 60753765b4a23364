# An export replaced the symbolic link that it was to write to

**How it showed.** With a link as its output, `export` exited with 0, the link had become a file, and the link's own file was empty.

**Cause.** A draft was renamed onto the given name. The command, the device library and the Python client each had their own copy
of that code, and `bundle` shared it.

**Fix.** The links are followed first, and the draft is made beside the file that they lead to, which needn't exist yet. The two
Rust copies are now one, `WholeFile`. Following `/dev/stdout` to the shell's file and renaming onto that would have undone a `>>`,
and left a parent that holds the file open with nothing. So a name that stands for a descriptor is refused.

**Tests.** `an_output_that_is_a_link_is_written_through`, in `crates/cli/tests/commands/export.rs`, and
`test_an_export_is_written_through_a_link` in Python.

**Cost.** None.
