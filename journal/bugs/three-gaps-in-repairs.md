# Three gaps in repairs

**Found by** independent tests of the operator's tools. Each script is in `tests/faults/repairs`.

| Script | How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- | --- |
| `lost_floor_of_0_4_0_lets_a_repair_bring_erased_records_back` | A repair copied an erased record back. | Release 0.4.0 made no copies of floors, so a lost floor passed for lost slots. | Each collection makes the copies that are lacking. A floor that is lost before the first is still only warned of. | Two listings for each collection of a log that has a floor |
| `lost_blob_makes_a_rollback_say_gone` | A rollback to a version that was seconds old got 410, and worked a moment later. | A missing blob reads as collected, and the check refused before upkeep had made it again. | The check repairs what it has met, and looks again before it refuses. | A refusal for damage takes longer. |
| `repair_by_root_stops_a_region` | A repair as root printed `sound`, and the node could no longer publish. | The folder that it had made was root's. | What root makes in another user's store goes to that user. | None |
