# A photo was shared though its region had held meanwhile

**Found by** an independent test that followed earlier testers' leads.

**How it showed.** A photo was saved, its region was set to hold and back to share, and another tablet could then fetch it.

**Cause.** A file was marked with the last capture that may have been held. With no capture in between, that number was the same afterwards.

**Fix.** The journal also counts the holds that have ended, and the mark is the sum of the two. Files that 0.5.0 saved keep their meaning.

**Test.** `a_file_is_held_if_its_region_has_held_since_it_was_saved_though_no_capture_was_made`, and `tests/faults/files/photo_is_shared_though_its_region_held_meanwhile.py`.

**Cost.** One optional field in the journal.
