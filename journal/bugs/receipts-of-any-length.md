# One token's receipts aborted a node, and its successor

**Found by** an independent test of access and limits.

**How it showed.** After 1.5 million deletes of keys that never existed, 32 requests for the receipts took 3 GB. After 7.7 million, the next tablet of that name passed 1 GB at each sync.

**Cause.** Receipts were one message of any length, made under no limit and held whole. Each poll read them all too, only to see whether there were any.

**Fix.** A poll looks at the tree's index. A node waits for the memory to put receipts together, and sends pages of about 4 MiB to a tablet that asks for pages by a header. The tablet keeps those on its disk. Of the keys that it doesn't know, it takes in only the live records and the highest time. Refusing the deletes was no option: a delete of an unknown id may be ahead of its add, and adding first would get round it.

**Tests.** `tests::receipt_pages` of the publisher, and `of_unknown_keys_only_live_records_and_the_highest_time_are_kept`.

**Cost.** A successor still downloads all of its name's receipts once, at about 25 bytes each. A tablet of 0.3.0 gets them whole as before, but is refused past 224 MiB, which is more than its memory would hold. Receipts of format 1 aren't paged, and count towards that limit.
