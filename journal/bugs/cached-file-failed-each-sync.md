# Wanting a cached file failed every sync of files

**Found by** an independent test of [the fix for deleted files in caches](deleted-file-stayed-in-caches.md). That fix caused it, and no release had it.

**How it showed.** A depot had copied a manual into the cache, and the cloud had no store of files. Once the app had wanted the manual, every sync of files failed.

**Cause.** A cached file that is wanted again is now asked about, and the cloud's refusal of that question failed the sync. A test that had demanded no request for such a file had been changed with the fix, and so hid it.

**Fix.** If the cloud itself rejects the question, the tablet keeps its copy and stops asking.

**Test.** `files/wanting_a_cached_file_fails_each_sync_of_files.py`.

**Cost.** A tablet whose cloud refuses the question never learns that the office has deleted such a file.
