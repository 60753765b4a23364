# Revoked keys and tokens went on writing files, and the audit knew nothing of files

## How it showed

Independent tests of files and of the operator's tools revoked a key during its delete or share, and a token during its upload. All went on to their ends. The audit had no entry for any of them.

## Cause

Only an append to a log asked for its caller again, and only logs and notes fed the audit. Files have no log.

## Fix

Each copy and each mark is written only after its caller has been confirmed, and its retries end at a revocation. Shares, deletes and dropped uploads leave a note for the audit first.

## Test

`a_key_that_is_revoked_while_its_delete_lists_deletes_nothing`. In `tests/faults/files`: the three `revoked_` scripts, and `audit_omits_who_erased_or_shared_files`.

## Cost

A write to the store of records for each request of a share or a delete. A request that the store already has may still land.
