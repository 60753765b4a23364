# A backup succeeded without an object of uploads

**Found by** an independent test of the back office.

**How it showed.** The store lost an object under `uploads/`. A first backup and an update both exited 0, and the restored feed answered 500.

**Cause.** Uploads were copied by listing, and nothing compared them with the slots that name them. A first run checked nothing at all.

**Fix.** An update looks for each object that its new slots name, and keeps the last backup if one is missing. A first run verifies its whole copy, and fails with the list of faults. It still finishes the copy, which may be the best there is.
A copy of a backup succeeds if it has just that backup's faults, as the restore that follows mends them or stops.

**Tests.** `no_backup_succeeds_without_an_upload_that_its_log_names`.

**Cost.** A first backup reads its copy once. An update makes one small read for each new object of uploads.
