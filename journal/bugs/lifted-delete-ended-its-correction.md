# A lifted delete ended its own correction

**How it showed.** A new image with a flat battery deleted a key and added it again, and was killed before the journal heard of the add. The add's segment was missing at the next open.
The survey lifted the delete, but not the add, of which the table knew nothing. When the file came back the add had the earlier time, so it reached the feed and was never searched.

**Fix.** An add saves the journal before it returns if its key has a write whose time isn't final. The correction then has a slot, and is lifted in its turn.
The other way was to lift an unseen stretch as if it were one write. That needs a second bound on the stretch in the journal, and another case in both the lift and the recovery.

**Test.** `a_lifted_delete_ends_no_correction_whose_file_was_missing_at_the_lift`.

**Cost.** Such a correction takes three `fsync`s and not one. Other adds, and a plain index, pay a look-up by key. If the disk refuses that save too, the add still succeeds, and the gap is open until upkeep's next save.
