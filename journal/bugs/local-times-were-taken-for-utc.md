# Parquet's local times were taken for UTC

**How it showed.** A timestamp with no zone was imported with a `Z`, so it claimed an instant that could be hours off.

**Cause.** The import had one form for all timestamps.

**Fix.** Only a column or a folder's name with a zone gets the `Z`.

**Test.** `test_parquet_numbers_and_times_have_one_form` and `test_a_folder_gives_what_one_file_would`.

**Cost.** Importing such a file again changes its payloads. Spark means its INT96 timestamps as UTC, but Parquet gives them no zone, so they have none here.
