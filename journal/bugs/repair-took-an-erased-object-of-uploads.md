# A repair brought back another region's erased records

**Found by** an independent test of the operator's tools.

**How it showed.** A slot lost its attachment. A repair from a backup that had the attachment took nothing. One from an older backup put back the object of uploads, with another region's erased captures.

**Cause.** If both were missing, the fault named the object of uploads, which had rightly been erased.

**Fix.** Once a log is closed to the object's period, the fault blames the attachment. If the backup lacks that, the repair makes it from the slot's own pieces of the backup's object.

**What is left.** A blob of originals that an erasure couldn't read has live and deleted records under the same checksums. The repair takes it whole and warns, and the next erasure rewrites it.

**Tests.** `tests/faults/repairs/repair_brings_back_another_regions_erased_records.py` and `a_lost_attachment_is_made_again_without_its_object_of_uploads`.

**Cost.** None.
