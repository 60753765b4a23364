# The place of the files was opened once, and trusted

## How it showed

Independent tests of public reports and of leads found five forms. An unmounted volume stopped a node's start, or was made anew, so that `rsync --delete` emptied the backup.
A bucket that failed at the start never served a file. A damaged identity let any place pass, and the manual's move lost the photos that were confirmed after its copy.

## Cause

The start opened the place, created its folder and learned its bucket's region. The check of identities passed on any damage, and came only before a write.

## Fix

The place is opened at its first use and after a failure, and created only while the cloud has chosen none. Identities must be equal but for a few bytes, and `verify` reads the copy.
A write checks the identity again before it is confirmed, and the manual's move takes it from the old place before the last copy.

## Test

`a_missing_folder_is_made_only_if_it_may_be` and `no_file_is_confirmed_in_a_place_whose_identity_has_left_meanwhile`. In `tests/faults/files`: `start_without_the_volume_lets_rsync_empty_the_backup`, `unmounted_volume_of_files_stops_the_node`,
`brief_outage_at_a_start_stops_files_for_good`, `damaged_identity_lets_files_go_to_another_place` and `moving_the_store_of_files_loses_confirmed_photos`.

## Cost

Two small reads for each call about files, and one more for a write. A folder that can't be made is reported at its first use, and not at the start.
