# Reading files to import

**Problem.** A bad file must change nothing, a 3 GB file must go through in bounded memory, and a killed import should
not start over.

**One pass or two.** Staged parts are invisible until the commit, so one pass looked enough. But the first part fixes a new
collection's dimension: a file that is refused at its last row would leave a cloud that then refuses the corrected file of
another width. So every row is checked before any is sent. That costs under 2 s for 2M x 384 floats in the page cache,
gives the progress line its total, and rules out pipes.

I first left repeated ids to the cloud, to keep memory flat. The test of bad files showed the same flaw again: the cloud
finds them at the commit, after the dimension is fixed, and can't name the row. The check now keeps a 128-bit hash of each
id that the file gives. Numbered rows need none.

**Resuming needs next to no state.** Parts are cut at the same rows each time and named by their content, and the client asks
before it sends one. A progress file beside the input was the alternative; it could go stale if the file or the cloud
changed, and the input's folder may be read-only.

That missed one case, which a Ctrl-C showed. Once asked to commit, the cloud finishes by itself, and the rerun was then
refused for overwriting its own records. A request id made from the file's content would pass a deliberate second import
as well, which must be refused. So an id is kept, as the name of an empty temporary file, only until its answer is seen. It is
tried only after a new commit has been refused, or it would hide that the records had been deleted meanwhile.

**Parquet without Arrow.** The `parquet` crate's row reader makes an enum for every float, and Arrow would add a dozen
crates to every build. The vector's column is read with the typed column reader, and only the other columns by rows.

**Guessing.** A row with a `payload` field and others besides is refused rather than trimmed, and so is a .npy file with
bytes after its rows (two `np.save` calls on one handle). Either would otherwise lose data without a word. Of 51 variants
of a JSON Lines file as people save them, none was misread; 11 were refused with their line and cause, among them
bare-CR line ends, a JSON array, comments and numbers in quotes.

**The library's JSON was not the user's.** I had trusted `Field::to_json_value` for the other columns. Files from PyArrow,
pandas, Polars and DuckDB showed four silent misreads: a UUID or binary id became base64, a float32 of 0.1 became
0.10000000149011612 and so matched no filter, a JSON column became a string, and a pandas index of names was dropped. An
interval column panicked, even when it was not asked for, and page checksums were ignored because they are a feature of
the crate. A mistyped `--payload-fields` imported empty payloads. None of these showed in files that I had written myself.

**JSON Lines took three times as long as any other format.** Each line's numbers were scanned once to find the field and
again to read them, by `serde_json`, on one thread, in both passes. Now a block of lines is parsed on every core while the
next is read, and the vector by the search's quick parser. The search finds its vector by name, and gives up after any
object or escape, which would have left out the commonest file: a text, then its embedding. So a line's first long list is
cut out, and is kept only if the general parser then finds the vector's field at that very spot.

| Importing 100,000 x 384, in seconds | Before | After |
| --- | --- | --- |
| `.npy` | 3.2, 2.9 | 3.2, 3.1 |
| `.jsonl` | 10.2, 10.9 | 5.1, 5.0 |
| `.jsonl.gz`, with `zlib-rs` in place of `miniz_oxide` | 17.0, 16.0 | 7.9, 7.2 |

Old and new ran in turn, on 24 cores of a 32-core AMD EPYC (Zen 5) VM that other work kept full.

**Parquet with Arrow after all** (`f4209ab`). The column reader returns no rows at an empty page, which I took for the end of
the row group. So 343 of 400 ids got another row's vector, and nothing compared the count with the footer's. The row reader
also made text of decimals, and integers of nanoseconds. Arrow's reader has neither fault, and every reader's count is now
checked. It costs the command about twice the processor time on a file with six payload columns, 4.1 s against 2.2 for
200,000 rows, spread over the cores. I kept our own conversion to JSON: Arrow's writes bytes as hexadecimal.

Arrow has two traps of its own. It reads Spark's INT96 timestamps as nanoseconds, so the common "until 9999" would wrap
around; they are read as microseconds. And it gives a variant's encoded bytes as an ordinary struct; those are refused.

**A data frame's index is the id.** An unnamed integer index may be real ids or what a selection left of the row numbers.
Refusing it would be safe, but would refuse most filtered frames. The labels are what pandas shows for those rows, so they
win, the command says so, and `--first-id 0` overrules them. With `partition_cols`, pandas writes one range into every part
and the ids are lost; that is refused.

**A CSV column has one type,** found by a pass of its own. Typing each cell is quicker, but makes the asset `123` a number
and `123A` text. My first version then turned a whole column into text, in silence, for one `#DIV/0!` or a decimal comma,
which variants of a sample file showed. A column that is mostly numbers is now refused at its first other cell. Of about 370
variants of CSV, JSON and id files, the only one that is still misread is a row of totals under a column for each value.
The CSV library takes a quote that is never closed as the rest of the file, so a mark is put after the last line to show it.

**Behind a proxy** the parts start at 8 MiB and shrink on a 413. Always sending under 1 MiB would be simpler, but makes nine
times as many objects in the store for everyone.

## The finer rules

Any file may be gzipped, and Parquet may use Snappy, Zstandard, gzip, LZ4 or Brotli. Text is UTF-8, or UTF-16 with a byte order mark. The command knows the format by the file's first bytes, or else by `--format` or the file's name.
An `.ivecs` file usually lists neighbours and not vectors, so it needs `--format ivecs`. Delta Lake and Hudi tables are refused, because their files hold deleted rows.
For HDF5, Excel and other common formats, the error says how to convert them.

An id is a string or a whole number. `101.0` is the id `101`, but a float that may have lost digits, such as `1.23E+11`, is refused.

| In the file | In the payload |
| --- | --- |
| A decimal; a float32 | A number with all of its digits; its shortest decimal, such as `0.1` |
| NaN or an infinity | `null` |
| A timestamp | RFC 3339 in UTC, such as `"2024-03-05T14:07:09Z"`. All in a column get as many decimals, so that they sort as text. One with no zone is taken as UTC. |
| A date; a time | `"2024-03-05"`; `"14:07:09"` |
| A duration | A number of seconds |
| A UUID, or bytes that are UTF-8 | Text |
| A JSON column, a list, a struct or a map | JSON, with these rules inside it |

Other bytes, intervals, periods and variants are refused. Convert them, or leave them out with `--payload-fields`.

The file is sent in parts of 8 MiB. If a proxy refuses those with 413, it is sent in smaller ones, down to 30 KiB.
