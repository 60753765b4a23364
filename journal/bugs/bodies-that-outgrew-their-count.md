# Five more kinds of request took more memory than they counted for

**How it showed.** They were found by reading, in a search for the siblings of [lists that were counted after parsing](lists-counted-after-parsing.md).

| Request | Cause | Fix |
| --- | --- | --- |
| A bad record among a million fields took 262 MB for a body of 22 MB. | The error's message looked for the record's id in a map of all the fields. | It keeps only the field that it wants. |
| A frame of two million empty writes | They were counted once they were made. | Parsing stops at 64. |
| An import's list of parts | the same | It is a `Counted` list. |
| A job that was answered with 202 | Its body stopped counting with its request. | The job keeps the body's room. |
| A change of vectors such as `[1,0,1]` | Two bytes of text become four. | It is let in again at the larger size. |

**Tests.** `crates/server/tests/memory.rs`, `a_frame_is_refused_before_it_has_made_too_many_writes`, and three in `crates/cloud/tests/node/overload/one_client.rs`.

**Cost.** An import of over 65,536 parts gets 413, where it got 400. A long change is passed over once more, to count its commas.
