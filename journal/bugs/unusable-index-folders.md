# An index's folder that couldn't be used kept a tablet from opening

**How it showed.** With a file or a looping link in the place of `index` or a folder under it, or with such a folder closed to the user,
every open failed. Under a running tablet, every sync did. It was found by reading the fix for [single files](unusable-index-files.md).

**Cause.** Errors of a folder were passed on, though all that it holds can be fetched or computed again.

**Fix.** The device's disk replaces such a folder with an empty one, and the index carries on as if its files had been removed. It does so only if
a new folder beside it works and the old one still fails, so an error that passes, or a disk that fails everywhere, costs no records. A folder that can't be
removed is renamed, and the status doesn't say `wiped` until it is gone. If only the listing gives a read error, the blob store opens its files by the numbers in its journal.

**Test.** `no_folder_of_an_index_that_cannot_be_used_keeps_a_tablet_from_opening`, `no_unusable_folder_of_an_index_keeps_a_running_tablet_from_syncing`,
`a_wipe_erases_a_folder_that_was_given_up` and `an_index_whose_folder_cannot_be_listed_keeps_its_files_and_takes_more`.

**What failed.** At first a running tablet still stalled now and then: a segment file is opened again by its name, and only "not found" counted as its loss.

A tester of the fix then found that a folder of mode 000 kept a wipe from ending, also under a new token. The tablet now opens its own folders up to remove them, and another user's no longer holds the wipe.

The promise check then found that a disk which failed half of its reads passed that trial by chance, and lost a sound index. A read error then had to stay with the folder for 32 trials.
An independent tester showed that this was not enough: when the `stat` inside `create_dir_all` fails, the error is "already exists". Every kind of error must now stay that long:
`errors_that_come_and_go_make_a_device_give_up_no_folder`.

**Cost.** The folder's records are downloaded again, where a change of its owner would have brought them back.
