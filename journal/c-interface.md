# A C interface of floats and JSON

**Problem.** C++, .NET and Flutter apps reach native code through C, so none of them could embed a device.

The options were weighed, not timed.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Requests and answers | The HTTP API's JSON, through the same Rust types. A new field of a search needs no code here. | C structs: another copy of every type, and each new field would break compiled apps. |
| Vectors | Pointers to floats, which are read in place. | JSON: printing and parsing hundreds of floats for each search. |
| Messages of errors | The last argument holds the answer or the message. | A thread's last error: a C# task or a Dart isolate may change threads between two calls. |
| Closing | `cellsync_close` leaves the handle valid, and `cellsync_device_free` frees it. | One call: a thread that still searched would read freed memory, where it now gets a code. |
| The header | It is committed, and a test compares it with cbindgen's. | A build script: every app's build would compile the generator. |

The crate is also an `rlib`, so that `cargo test` builds the shared library. CI's C program then needs no Rust build of its own.
