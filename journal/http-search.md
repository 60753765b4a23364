# A search over HTTP

**Problem.** A search takes 20 to 120 µs in the library, so what surrounds it can easily cost more. With a bare socket
client on a kept connection, a search of a 20-record index took 105 µs on two idle cores: all overhead.

**A wrong guess: thread hops.** hyper passes a body through a channel to its own task, and a task that wakes itself makes
tokio rouse a second worker. I expected that to matter, and planned a runtime for each connection. Setting the number of
workers first showed that it doesn't (p50 / p99 in µs, two runs each):

| Workers | Kept connection | New connection each time |
| --- | --- | --- |
| 1 | 108 / 170, 116 / 157 | 196 / 318, 218 / 335 |
| 2 | 106 / 156, 106 / 155 | 186 / 336, 188 / 361 |
| 4 | 107 / 157, 107 / 157 | 185 / 310, 188 / 334 |

So the server is plain axum on the usual runtime. A search runs on the worker that read it. Adds, deletes and status move
to the blocking pool, with their parsing, so that an fsync or a 10 MB body can't sit in front of a search.

**What the profile showed.** 36% of the server's samples were the kernel waking and switching, and 33% were `serde_json`
reading 384 floats. Python writes a float32 with 17 digits, and reading those exactly takes `serde_json`'s slow path.

| Option | Result |
| --- | --- |
| Drop `float_roundtrip` | Not tried: captures must arrive bit for bit, and the feature is one for the whole workspace |
| Take the list as a `RawValue`, then parse it | Not tried: it still scans 8 KB a byte at a time |
| Cut the list out of the body, read it with `lexical`, and give the rest to `serde_json` | Chosen |

Old and new in turn, on busy cores that never slept, p50 in µs: 59 and 40, 52 and 36, 49 and 38. The quick path gives up
on anything unusual, so every error still comes from one place, and a property test holds the two paths to the same
answer.

**Errors cost nothing until they happen.** Tracking the path to each value allocates, so a body is parsed plainly, and
only a bad one is parsed again to name its record. Python writes `NaN` bare, which is not JSON; the error's position says
that this is what the parser met.

**One float needs care on the way out.** The shortest decimal of 7.038531e-26 becomes its neighbour when it is read as a
float64 and then rounded, which is what Python and JavaScript clients do. It is written in full.
