# `match` passed Chinese strings that lack the word

**How it showed.** An independent test of faults that other products have had: 高电流 passed 高电压，低电流.

**Cause.** A string that had each pair of neighbouring characters, anywhere, was taken to have the word.

**Fix.** With over two characters the pairs only propose candidates, and the string decides, as it does for a code.

**Test.** `match_needs_the_characters_of_a_script_with_no_spaces_side_by_side`.

**Cost.** Such a filter reads the payload of each candidate. That was not timed.
