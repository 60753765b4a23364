# Running on Windows

**Problem.** Rugged tablets run Android or Windows, and the device had run on Linux alone. Its code counts on things that Unix gives and
Windows doesn't. Only Wine 8 was at hand, so wherever Microsoft's documents are stricter than Wine, the code follows the documents.

## A bad sector under a mapping

Unix lets a signal handler put one page of zeros into a mapping. Windows replaces no part of a view.

| Option | Outcome |
| --- | --- |
| Let the process end | It would end again at each search that reads the sector. |
| Map each file into a placeholder, which keeps the addresses while a view is split | It has no race. But `MapViewOfFile3` wants a size of whole pages, which our files lack, and every mapping would have rested on behaviour that couldn't be checked on Windows. Not built. |
| **Unmap the view, and map its two parts and a copy of 64 KB at the same addresses** | Chosen. A healthy file takes only the oldest mapping calls. For an instant the addresses are free, so [the other threads are suspended](bugs/repair-on-windows-raced.md) meanwhile. |

The handler reads the 64 KB again by pages, and a needless copy does no harm. Whoever has real Windows should try placeholders.

At first the other threads ran on. One that was given the addresses ended the process, and under Wine a reader saw zeros for an instant:
`strace` shows that Wine maps anonymous memory first, and the file over it.

## Files that grow

A read-only mapping ends where its file does, and an index maps each blob as it writes it. In the first port each blob therefore mapped
its whole file again, up to 16 MB. Now an appended piece maps only from the last multiple of 64 KB before it.

## Removing and replacing files in use

`DeleteFile` is documented to fail on a mapped file, and a deleted file to keep its name until its last handle closes. Renaming works. So
a file is moved to the locked folder and marked to be deleted on close. Moving it only within its own folder would keep that folder from being removed.

Moving a file aside and another into its place isn't atomic, and the capture log needs it to be. So the old file's new name says where it
came from, and taking the folder's lock undoes or completes the step. Dropping idle mappings early would not have been enough, since
a file that is merely open can't always be replaced either.

## Names of regions

| Option | Outcome |
| --- | --- |
| Refuse such names in the cloud | Fleets may have them already. |
| Escape names inside the disk's layer | It can't tell a region's name from the user's own folders in a path. |
| Escape new folders on every system | One rule. But if an older log were away at an open, as on a card, its region would get a second folder and the first would be ignored on its return. |
| **Escape new folders only where the system needs it, and read both kinds everywhere** | Chosen. Nothing changes on Linux. |

## The same bits

Under Wine, `every_level_matches_the_reference_on_any_bytes` failed: 6.5073323e34 against 6.507332e34. MinGW's `fmaf` isn't fused, and
the scalar kernels, which a processor with no FMA runs, call it. They now use the `libm` crate, and clippy refuses `mul_add`.

## Testing under Wine

Wine's heap made tests that share a process crawl. One took 145 s beside the others and 4 s alone, on a busy machine. So each test has a process of its own.
Wine may also keep a killed process's socket open, and the first test of kills waited for ever for such a connection to end.

## Prefetching

Off Linux the count of disk reads was always zero, so searches never prefetched. Neither Windows nor iOS counts one thread's reads of mapped files.
Counting only hard faults would switch prefetching off as soon as it worked, since a fetched page takes a soft one. So all of the process's faults count.
They don't count towards the planner of the page cache, which would answer them by unmapping tables, and so cause more. Nothing of this was timed.

## The escaped names

A region with a capital letter, a final dot or a reserved name is escaped, on Apple's systems too. Each dot becomes `+`. Then come `@` and a hexadecimal number with one bit for each capital, the lowest for the first character.

| Region | `north` | `North` | `north.` | `con` |
| --- | --- | --- | --- | --- |
| Folder | `north` | `North@1` | `north+@0` | `con@0` |
