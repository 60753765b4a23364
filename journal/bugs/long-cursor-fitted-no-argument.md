# `cellsync search --after` couldn't be run past about 6,100 hits

**Found by** an independent test of programs that follow the manual of 0.3.0, which pages through all 10,000.

**How it showed.** The shell said "Argument list too long".

**Cause.** Linux allows 128 KiB in one argument, and [a second hash for each hit](searches-took-equal-hashes-for-one.md) had doubled the cursor.

**Fix.** `--after -` reads it from standard input. Dropping one hash earlier was rejected: a node of 0.3.0 would refuse such a cursor, and a grouped search's would still outgrow an argument.

**Test.** `the_search_and_count_commands_print_the_answers`, and `tests/faults/clients/search_command_cannot_take_a_long_cursor.py`.

**Cost.** A script that pages that far has to pipe its cursor.
