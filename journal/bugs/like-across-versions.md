# A search in the cloud was like a record that its version lacked

## How it showed

In a run with faults on a busy machine, a search with `like` took 1.4 s. It named a version in which that record had been deleted.

## Cause

The search read the record from the newest snapshot, and then asked for the newest snapshot again to find its hits.

## Fix

A search first fixes its version, by taking a snapshot and any view of the replica, and reads the record from that snapshot. If the replica is ahead, it starts again at the replica's version.

A search of many regions still reads the record first, since its regions are searched by other nodes. The manual says so.

## Test

`a_search_like_a_record_that_is_deleted_meanwhile_names_a_version_that_has_it`.
