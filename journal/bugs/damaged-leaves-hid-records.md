# Damaged leaves hid records from complete answers

## How it showed

One page of a tablet's leaves turned to zeros while it was closed. Searches for the records there then missed them, and said that they were
complete, until the daily check. A node's search replica has no such check, so there it lasted until the replica was dropped.

## Cause

A search checked only its hits. Leaves, branches and the field index's shards decide what becomes a hit, and were read unchecked. So was the full
code of a candidate that lost.

## Fix

Each of those blobs has a word with 24 bits of its checksum, and a mark that it has passed. A search checks what has no mark. If that fails it
scores every record instead, so its answer is still right, and it calls for a repair, which now covers the leaves. The word fits the padding
of a leaf, which still takes two cache lines.

A check at the first read can't be the whole fix for a node, of whose disk nothing is assumed: its cache may go bad after any number of
searches. So a node trusts no mark. A tablet drops its marks whenever the process meets an unreadable sector, which is how flash usually fails.

A candidate whose code is blank, or six standard errors farther than its one-bit code said, is checked against its digest.

I decided against checking in the warm-up. It would use up the one check before any search needed it, and leaves that don't fit in memory are never warmed.

## Tests

`damage.rs` among the index's search tests, and `leaves_that_go_bad_in_a_nodes_cache_hide_no_record`.

## Cost

A tablet hashes each leaf once after an open or a rewrite: about 20 KB a leaf, and 220 MB in all on a full one, spread over the first searches that open them.
Its first filtered search reads all the shards. A node hashes every leaf that a search opens, which by those sizes is about 40 MB for a hard query
of 2,000,000 records, and all the shards for a filtered one. Nothing more is stored.

Bytes that change silently on a running tablet, after their check, are still found only by the scrub.
