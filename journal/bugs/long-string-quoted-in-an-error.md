# One misplaced string took 25 times its length

**How it showed.** An independent tester of the memory bounds sent four requests of 114 MiB, each with a string of DEL characters where a list belongs. They took a node past 8 GiB, and one took a tablet to nearly 3 GiB.

**Cause.** `serde` quotes the whole string in its error, at six bytes for each such character. The message was copied several times before it was cut to 600 characters.

**Fix.** A body with a string of over 1 MiB is refused before it is parsed. No id, name or payload comes near that. Rows of an imported file are exempt, as they may have long fields that are left out.

**Test.** `a_long_string_in_the_place_of_a_list_is_not_quoted`.

**Cost.** A body of over 1 MiB is read once more. Such a refusal names the string's place, and not its record.
