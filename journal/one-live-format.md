# One live format, with named fields

## The problem

Nodes ran beside those of three releases. Each call that needed a later format had a branch, each reply asked what its tablet understood, and data was hidden where an older node's checkpoint wouldn't drop it.
Values were postcard, which has no tags. A field could only be added at the very end, and was read by a function that turned any error into its default. A slot's entry could gain no field at all.

## Options

| Encoding | Outcome |
| --- | --- |
| Postcard, with a new format for each change | It keeps a frozen copy of every layout for good. |
| Protobuf, or CBOR with numbered fields | The smallest with tags, but each stored type needs a second description beside the serde one that reads formats 1 to 3. |
| **CBOR through serde** | Chosen. One derive reads all four formats, and only a type that changes gets a frozen twin. |

Names cost bytes. A checkpoint with one tablet's marks was under 200 bytes, and is now under 700. Bodies, blobs and packs, which are nearly all of a store, are not affected.

Every field that an earlier release lacked has zeros for its default in postcard. So old values are read with zeros after them, and a wrong byte is an error again. The frozen stores of all three releases bear that out.

## Who is still served

Only 0.2.0's nodes run beside today's. A tablet of c35b7ec names the same features as one of 0.2.0, so the same code serves it. One of 0.1.0 can't read packs that leave out known codes.
Refusing all its requests was built first. Refusing only its polls needs no more code, and still gets its captures off the tablet.

## A node at rest

A node that no ping reaches never hears of the new ones, beats every two minutes, and passed for dead after three seconds. A switch then shut it out. It now counts as running until its heartbeat is older than any rest.
That would delay every upgrade by `kill -9`, so a node whose URL a new one has taken counts as gone at once.

## What the larger slots showed

On a link of 500 bytes a second, a node took over from a slow writer after a trial write of the request's size, though a slot is longer than its request. The trial now includes an entry.

On that link some calls now also outlast the store's timeout of 30 s, and another node takes the writes, which format 3 did not cause. `a_store_at_500_bytes_a_second_moves_no_region_on_default_settings` is expected to fail. With 90 s it passes.
