# Enrolling in bulk

A fleet of 40,000 tablets needs four requests, and the cloud keeps only hashes of the tokens. A run that dies between the cloud's
commit and its own save leaves 10,000 devices enrolled with tokens that nobody has.

| Option | Outcome |
| --- | --- |
| A repeat replaces the tokens that its file lacks | Not built. It can't tell its own lost answer from a working tablet of the same name, which it would lock out. |
| An `Idempotency-Key` made from the roster | Not built. It needs no file, but an edit of the roster loses the answer, a refusal stands for seven days, and a second `--replace` replaces nothing. |
| Save a random key and the body before sending them | Chosen for the command. The cloud derives the tokens from the admin key, that key and the body, so a repeat gets them again, whatever has become of the roster. |
| The caller names the key | Chosen for Python, where the caller stores the tokens. It is a required argument, since a call without one couldn't be repeated after a kill. |

The saved request is dropped only on a refusal that the run which made it has heard. A repeat that is refused keeps it: under
another admin key the cloud says that the devices are enrolled already, and the right key still gets their tokens.

A repeat passes over the names in the file of tokens. With `--replace` that would leave old tokens working in silence, so it is
allowed only while the pending file shows that such a run is unfinished.

In three runs of a release build, 40,000 devices in 300 regions took 0.5 to 0.7 s by the command, and 0.5 to 0.6 s from Python. One run
with a `first` filter took 1.6 s. The cloud was one local node with its store in memory, on 32 cores with a load of about 200.

## The finer rules

| Column | Holds |
| --- | --- |
| `name`, `device` or `tablet` | The device's name. `Device name` and `Tablet ID` are such headings too. |
| `region` or `regions`; or `region 1`, `region 2` and so on | Its regions, with commas, semicolons or bars between. It writes to the first. `--region` serves the rows that have none. |
| `first`, if wanted | A filter for the records to download before the rest. `--first` serves the rows that have none. |

Delimiters, quotes and encodings are those of an import. A title above the header and other columns are passed over.

Every row is checked before any device is enrolled, and `--dry-run` stops there. A name that comes twice is refused, and so is one that
is enrolled already, unless `--replace` is given. A region that doesn't exist yet gets a note, or is refused if only its case differs from an existing one's.

In Python, `cloud.enroll_many({"tablet-1": "north", ...}, request_key="spring rollout")` returns the tokens by name, and also takes `replace`
and `first`. Within seven days, the same call with the same admin key returns the same tokens or the same refusal, so repeat it if its answer is lost.
After a refusal that says some devices are enrolled, keep those and the `request_key`, and correct the device that it names.
