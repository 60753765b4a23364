# Symbols and marks hid the words beside them

**How it showed.** An independent test of queries: `megger` missed `Megger™`, `11` found `1½`, and a tatweel, U+02BC, 々 or a zero-width space hid a word.

**Cause.** Compatibility decomposition turns symbols into letters before a string is split, and the four marks were in the wrong classes.

**Fix.** A symbol is parted from its neighbours first. The tatweel is dropped, U+02BC is punctuation, marks of repetition belong to their script, and a zero-width space parts the words of scripts that have spaces.

**Test.** `a_symbol_does_not_join_the_word_beside_it`, and `marks_that_spell_nothing_hide_no_word`.

**Cost.** None.

**What the first fix broke.** An independent test of it found Chinese radicals parted from their words, and a zero-width space after a hyphen parting a code. Both are mended.
