# A sync of files succeeded while their folder was missing

**How it showed.** `files/out` was moved away from a running tablet for a moment. A sync of files succeeded with `pending_files: 0`, and the file wasn't sent when the folder was back, until the next open.

**Cause.** A missing file was taken for one that had been removed on purpose, and the folder was listed once for each open.

**Fix.** A file stays pending while its whole folder is missing, and each sync of files lists the folder again.

**Test.** `a_file_stays_pending_while_its_folder_is_away_and_is_sent_once_that_is_back`.

**Cost.** One listing for each sync of files. An open that finds no folder still counts no files, as that listing is their only record.
