# A seeded image refused adds and deletes offline

**Found by** an independent test of the first fixes.

**How it showed.** A region that the tablet only read had a record with one of its keys. Before its first sync, the tablet could neither add nor delete that key.

**Cause.** A token doesn't name the regions that were the tablet's first before. So the tablet refused whenever such a region had the key, even where the answer made no difference.

**Fix.** A vector that the record's code rules out is no retry, and is added. A delete that ends anything else is taken, and hides the record until a survey tells.

**Tests.** `a_seeded_image_writes_offline_though_a_region_that_it_reads_has_its_key`.

**Cost.** Adding the record's own vector still waits for a sync, as it may be a retry. So does a delete that would end only that record, which 0.3.0 refused too. Other content gets no `Conflict` from a former first region until then.
