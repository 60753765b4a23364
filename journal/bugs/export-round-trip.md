# An export could not be imported, or came back changed

**How it showed.** A capture whose payload was indented JSON took several lines of the export. A payload that was the string
`"{\"kind\": \"photo\"}"` came back as an object, and `"{'kind': 'photo'}"` had a tablet's whole rescue file refused.

**Cause.** A device keeps a payload's text as the app gave it, and both exports copied that into a line. And `import` reads a
string in `payload` as an object saved as text, as pandas and Polars users need, so one line had two meanings.

**Fix.** Both exports write a payload through `exported_payload`. It drops line breaks, and in a string it writes `{` as
`\u007b`. `import` takes a string with no plain brace as the string that it is.

| Option for strings | Why not |
| --- | --- |
| In JSON Lines a string is always a string | Files that the manual promises to read would change meaning, in silence |
| Know an export by its three fields and their order | A data frame with those columns is written just the same |
| A fourth field that marks text | A line could no longer be upserted as it is, and older releases would refuse the file |
| An escape that no JSON writer uses | Chosen: every other reader sees the same value |

The mark is lost if a file passes through `jq`, and older exports lack it. So `import` says when it has read text as an object,
and `--text-fields payload` turns that off.

**Test.** `whatever_an_add_or_an_upsert_accepts_comes_back_from_its_export`, in `crates/cli/tests/commands/export.rs`, adds and
upserts seeded ids and payloads in every spelling that JSON allows, and compares both kinds of export, and an export of each
import, with what was given.

**Cost.** Five more bytes for each brace in a payload that is a string.
