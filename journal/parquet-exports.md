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

## Measured

These are three runs in turn of a release build, on text embeddings of 384 values, with six parsing threads and all files in memory.
The machine had 32 cores and a load of about 200, so the times are rough.

| Source | JSON Lines | Parquet | The command's peak memory, for Parquet |
| --- | --- | --- | --- |
| A region of 300,000 | 6.6 to 9.0 s, 1,454 MB | 9.9 to 13.7 s, 485 MB | 83 MiB |
| A feed of 50,000 | 1.9 to 3.0 s, 240 MB | 1.3 to 1.8 s, 79 MB | 80 MiB |
| A tablet with 50,000 | 1.4 to 1.6 s, 238 MB | 2.8 to 3.1 s, 79 MB | 74 MiB |
