# Where a device's sync ends

## Problem

The sync was part of the engine, and edited the write table directly. So the load test had a copy of its habits, which downloaded
nothing and had drifted. Its 40,000 clients need the real decisions, with no index and no disk.

## Options

| Design | Verdict |
| --- | --- |
| A state machine with no IO at all, as in quinn | Not built. Overlapped uploads, probes and copies would each become explicit states, and both users would need a driver. Virtual time already makes async code repeatable. |
| An engine on a disk in memory for each client | Not built. A region's index takes a gigabyte. |
| Async code over two traits of plain calls, with its choices in pure functions (chosen) | `crates/sync`. |

The traits' calls block, and the syncer moves them off the runtime itself. That keeps one delicate rule in one place: a call that changes a
region keeps the download lock until it ends, even if the sync that made it is cancelled. A light client's host has no threads, so its calls
run inline.

A first download now gives up that lock between its parts. Before, one region's 12 hours kept every other region's deletes waiting.

## A clock that is behind

A tablet with a flat battery starts in 1970, and then refuses every certificate. Taking the time from the server's `Date` header needs a
connection that isn't checked. Saving the last good time lets one wrong date in the future lock the tablet out for good. Instead a chain is
checked at the latest of the clock, the start of 2026, and its own start. An authority's signature on a later start shows that the time has
come. The price is that a tablet with no clock accepts a certificate that expired after that floor.
