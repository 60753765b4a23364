# Parquet exports

`export` wrote JSON Lines whatever the file was called, so pandas failed on `notes.parquet`. The feed had no export.

## Where the Parquet is made

The command converts the JSON Lines that the cloud and a tablet already give, 4 MiB at a time, and writes a row group for each
32 MiB. So it works against a node of any release, and neither a node nor a tablet carries a Parquet writer. The price is that
a region's vectors cross the network as text.

## The payload's column

| Option | Outcome |
| --- | --- |
| A column for each field | Not built. The schema would need a first pass over all rows. A field may be a number in one row and text in the next, and an absent field would come back as null. |
| A plain string column of JSON | Not built. `import` can't tell the number `1` from the string `"1"` there. |
| Parquet's JSON type | Chosen. pandas gives the text, and `import` gives the value with all of its digits. |

## What stood in the way of importing an export

- `import` refuses a table whose last row looks like a total, and a record may have the id `Total`. An export carries the key
  `cellsync.export` in its metadata, and is spared that check.
- `import` refuses any field beside `payload`, and the feed has `time`. A mark in the metadata would not have served JSON Lines, and
  another name would have differed from the API's. An upsert already takes an entry of the feed and drops its time. `import` now does
  so for a row with exactly those fields and a capture's id, and says that it has.

## Other names

A name such as `.csv` or `.npy` is refused. Release 0.2.0 promised "JSON Lines, which `import` reads", and its `import` took such a
file for the format of its name. `.txt` and unknown extensions still get JSON Lines, and the closing message names the format.
