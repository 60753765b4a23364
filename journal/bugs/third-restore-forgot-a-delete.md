# A deleted record returned after three restores

**Found by** a review of the design, and an independent test of restores.

**How it showed.** A restored store took an upsert of an id that its old store had deleted meanwhile, and was restored once more to carry that over. A later restore from an older backup dropped the upsert, and the deleted record was back.

**Cause.** The lost delete yielded to the upsert, and was never logged. [For a snapshot](second-restore-forgets-a-delete.md) it is logged under a repeat of the upsert, which needs a closed store.

**Fix.** Every store that has served is closed during its restore, and gets that treatment.

**Tests.** `tests/faults/repairs/third_restore_brings_back_a_deleted_record.py` and `a_lost_delete_under_an_upsert_of_a_restored_store_outlasts_the_next_restore`.

**Cost.** Nodes that run during a second restore refuse syncs and writes until it ends.
