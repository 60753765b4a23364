# A missing bundle kept a used folder from opening

**How it showed.** An app named its bundle at every open. Once the file was gone, or was of a former region, a tablet with pending writes and no searchable record didn't open.

**Cause.** `Device::open` took "no record is searched" for "the folder is new". The simulator drove an `Engine`, and ignored those errors.

**Fix.** A folder counts as used if it has ever had a write, a record, a version, another region or an answer from the cloud. The rule is in `Engine::seed_from`, which `Device::open` and the simulator both call.
Whether the folder existed wouldn't do, as a first open that fails on its bundle leaves one.

**Test.** `a_missing_bundle_stops_only_the_open_of_a_folder_that_was_never_used`.

**Cost.** None.
