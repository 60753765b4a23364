# A node refused requests after 4 s, though its slow store kept answering

## How it showed

It was found by reading. Every request starts with a read of the control log, which takes several calls if the node is behind.

## The cause

That read had 4 s in all. The limit is there so that clients soon leave a node that is cut off from the store, but it
measured the whole read and not the silence.

## The fix

The request waits until no read has been answered for 4 s, or for twice as long as the last one took, and for 30 s at most.
Counting every kind of call was wrong: in the test of a node that is cut off, listings still pass, and its 503 came after 6 s.

## The test

`a_request_waits_for_a_slow_store_while_that_keeps_answering` in `crates/cloud/tests/node/slow_store.rs`.

## What it cost

A node whose reads of the control log hang, while its other reads pass, now answers 503 after 30 s and not 4.
