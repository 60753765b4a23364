# A hanging or full place of files stopped more than files

## How it showed

In independent tests, a hanging folder of files took all of a node's blocking threads, and one token filled the volume that the records shared. While a bucket refused writes, tablets sent each photo in vain.

## Cause

Folders shared one pool of threads with no bound, nothing kept room, and the question before an upload only read the store.

## Fix

A folder of files has 64 calls at most, each wholly on a thread that holds its permit. It takes no copy while its volume has under a tenth free and under 2 GiB, and the log names the tablet that was refused.
After a failed write, the question before an upload makes a trial write.

## Test

`calls_that_hang_leave_threads_for_other_work` and `a_store_that_has_refused_a_file_welcomes_none_until_it_takes_writes`. In `tests/faults/files`: `hanging_folder_of_files_stops_the_node`,
`one_token_fills_the_clouds_disk_with_files` and `full_store_of_files_has_tablets_send_photos_in_vain`.

## Cost

One more change of thread for each call. A token can still fill the room that files have, and so stop other tablets' files until the office deletes its own.
