# Ordinary tables were imported wrongly, with no warning

| File | What it became | Cause | Now |
| --- | --- | --- | --- |
| `np.savetxt` with a header | Each vector lost its first value, or the ids became row numbers | The first name was `# v0` or `# id` | The mark is left out |
| Three voltages beside a column of embeddings | Vectors of three values | Any numbered columns were taken if no name was a usual one | Refused, with both candidates named |
| Tabs with no quoting, and two quote marks | The rows between the marks vanished into one cell | That is valid CSV too | Refused, if each line would be a whole row |
| Spark's `\"` | Garbled text | The CSV library drops a quote that is out of place | Refused |
| Float32 ids above 2^24 | Other ids | Only float64's limit was checked | Refused, for float16, .npz and `--ids` too |
| R's `1e+05` | The id `"1e+05"` | An exponent counted only after a decimal point | Refused, as a spreadsheet's `1E+05` may be rounded |
| An index of `000`, `001` | `0`, `1` | Labels were compared with row numbers as floats | Kept |
| A column of nothing but `NA` | The text `"NA"` | A column with no type was text | Null |
| A row of totals | A record | Nothing looked for one | Refused |

Looking for siblings found four more: a column `V0` or `v_15` beside the other numbered ones was left out of the vector, `NA`
among numeric ids became an id, `01.0` lost its zero, and a quote after `, ` stayed in the id.

A second reader tried 60 more files, and found that several of those rules were too narrow:

| File | What it became | Now |
| --- | --- | --- |
| A header after `% ` or `## ` | Ids were row numbers | Those marks are left out too |
| Two quote marks, with a ragged line between them | The rows between vanished | Refused, if two of the lines have a vector |
| Two files of numbered columns joined by `cat`; a header of 1, 2, 3 | The header was a record | Refused |
| The same, where each file began with a byte order mark | The header was a record | Refused |
| `e`, `e.1`, `e.2`, as pandas renames repeated names | Each vector lost its first value | Refused |
| Voltages `p1`, `p2` beside `e[0]`, `e[1]`; or in `values` beside `text_embedding` | The voltages were the vector | Refused |
| A bare matrix with its ids last | The id was part of the vector | Refused |
| Rows `mean` and `std` at the end, a mean first, or one last under a label such as `Mittelwert` | Records | Refused |

**What each rule must not refuse.** The hard part was the files that were read correctly, which must still import.

- Stripping every leading `#` would rename the column `# of poles`. It goes only where the name is an id's or a vector's.
- Refusing every list beside numbered columns would refuse 384 columns and a bounding box. The list must be as long as they are
  many, or be named like an embedding. Columns that `--payload-fields` leaves out count too, since the payload's size limit
  would have led people to leave the true vector out.
- Counting each line's cells refused a plain file of `text,vector`, if one text was like `Hello, Bob⏎bye`. A line is a whole row
  only if it has a list of numbers wherever the row has one: `texts_of_several_lines_beside_their_vectors_are_one_row_each`.
- A label alone doesn't make a total: a table of word vectors has the id `total`. Nor does arithmetic alone: `[1,1]` follows
  `[1,0]` and `[0,1]` in many a first trial. The [manual](../../docs/import.md#rows-of-totals) has the rule. JSON Lines is never
  checked, so that every export imports.
- A folder `country=NA` stays text, as Hive has its own name for null. So does a column of nothing but `none`.

The CSV library has no strict mode, so the bytes now pass a small check of their quotes on the way to it. That also replaced
the mark after the last line, which had been the way to notice a quote that is never closed.

Of 185 variants of two CSV files and a JSON Lines file, as people and spreadsheets save them, none was misread. A date saved as
a spreadsheet's serial number stays a number, since nothing in the file says that it is a date.

**Tests.** In `bindings/python/tests/test_import.py`, from `test_a_header_may_start_with_the_mark_of_a_comment` to
`test_a_row_of_totals_is_refused`. Each fails on the release before. `test_tables_that_could_be_read_two_ways_are_refused` has the
second table's files.

**Cost.** A pass over each byte of a CSV file, and a running sum of a table's vectors; neither was timed. A few ambiguous files
that happened to be read as meant are now refused, with a message that says what to do.
