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

So the server was plain axum on the usual runtime, until the stall below. A search runs on the worker that read it. Adds, deletes and status move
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

**Calls that come 20 ms apart cost mostly the machine's waking.** The floor is a C program that reads a request and writes a
fixed answer. These figures and the next are from 24 cores of a 32-core AMD EPYC (Zen 5) VM that other work kept busy.

| p50 in µs, less `took_us` | Back to back | 20 ms apart |
| --- | --- | --- |
| The floor | 19 | 201 |
| The usual runtime | 54 | 362 |
| One worker | 39 | 361 |

A request makes three or four system calls. What is left after a pause is the same code with cold caches: the search itself
went from 29 to 85 µs. The profile is flat, with the reading of the vector first at 5%, so no hand-written server was tried.

**One slow search stalled every connection.** The trace showed no second worker being woken until the answer had left. In
tokio, the worker that wakes from `epoll` runs the task itself, and nothing watches the sockets meanwhile. I had taken 24
workers to mean 24 searches at once. Quick searches beside a client whose searches took 9 ms, half of the time, in µs:

| Option | p75 | p90 |
| --- | --- | --- |
| The usual runtime | 3,471, 3,756 | 9,640, 8,487 |
| **A runtime of one thread for each connection, up to 16** | 670, 597 | 894, 794 |
| Either, with no slow client | 583 to 655 | 705 to 866 |

Searching in the blocking pool, or waking another worker first, would add a wake to every search; neither was built. The risk
of more threads was colder caches for a client that goes round its connections, as the benchmark's does. On 300,000 vectors,
old and new in turn, the tablet's own p50 was 220, 217 and 316 µs against 204, 268 and 235: no difference that showed.

**Errors cost nothing until they happen.** Tracking the path to each value allocates, so a body is parsed plainly, and
only a bad one is parsed again to name its record. Python writes `NaN` bare, which is not JSON; the error's position says
that this is what the parser met.

**One float needs care on the way out.** The shortest decimal of 7.038531e-26 becomes its neighbour when it is read as a
float64 and then rounded, which is what Python and JavaScript clients do. It is written in full.
