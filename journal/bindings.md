# Bindings, and platforms that can't be had

**Problem.** Kotlin, Swift and Python are how most apps meet a device, but only Linux could be tested on. What is only generated or
only documented tends to be wrong, so each gap was closed as far as some stand-in allowed.

| Gap | Tried | Found |
| --- | --- | --- |
| Swift | Debian 12 has no compiler. Debian 13 has 6.0.3, which runs from a `debootstrap` folder. | It works, in Swift 6's language mode. `Progress` was renamed first, since Foundation has one. |
| Android | Debian, conda-forge and PyPI have no NDK. conda-forge has Rust's standard library for it, so the mobile crate was type-checked for `aarch64-linux-android`, with glibc's headers for the C parts. Nothing was linked. | It type-checks, and yet could not have opened a folder: before Rust 1.98, `File::try_lock` is a stub that fails on Android. The lock is now `flock` itself. |
| 16 KB pages | `QEMU_PAGESIZE=16384`, which I committed after checking only that it enforces `mmap`'s alignment. | The device's tests crashed, and so did a five-line C program: qemu-user then cuts a mapping off at the file's end. |
| | A real 16 KB kernel under full emulation, by `tools/boot-arm.sh`. | The tests on real files pass. |
| `fork` in Python | The manual said not to. `multiprocessing` does it by default on Linux. | A child's `add` returned its id, and the parent's next add wrote over it. Every call now checks the process id. |

A forked child could have been allowed to search, since that worked in a trial. But its snapshot never learns of a delete,
so it is refused too.

**Iterable is not enough.** Payloads, keys and ids were "any iterable of the right length". A DataFrame with as many
columns as rows was then saved as its column names, and a set of keys met its vectors in any order. Strings, mappings,
sets and frames are now refused in one place, for the device and for the cloud's client.

**The cloud's client spent its time in `json`.** For 10,000 records of 384 values, on a busy 32-core AMD EPYC VM, one run each:

| | With `json` | Now | How |
| --- | --- | --- | --- |
| `upsert` | 2.8 s | 1.1 s | One `%` format of nine digits for a whole row. A native writer would be quicker, but the client is plain Python. |
| Reading the feed | 1.0 s | 0.3 s | `encoding=base64` |
