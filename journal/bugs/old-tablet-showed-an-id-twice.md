# A tablet of 0.1.0 showed one id twice after a rollback

**How it showed.** A rollback brought back a record under the id of one of the tablet's held captures, and a search returned both.

**Cause.** A revived record comes with no receipt, and that release looks its captures up in the region only after comparing cells.

**Fix.** A snapshot notes the last rollback that revived a capture's id. A tablet that names no features, and has writes, is sent across it by comparing.

**Test.** `a_tablet_of_the_first_release_compares_cells_once_a_rollback_revives_one_of_its_ids`.

**Cost.** Eight bytes a record, once, for those tablets. The note is a trailing field, which a node of an earlier release drops when it publishes.
