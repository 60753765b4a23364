# One sender for the whole device

## The problem

With timestamps, any write may be sent at any time. The sender had to drop its marks, fences and handovers, and drain a shift change no slower than before.

## Bytes

A frame of eight captures of 384 dimensions, with 16-byte keys and 80-byte payloads, took 11,131 bytes in format 1.

| Change | Bytes |
| --- | ---: |
| Times as steps, planes of noise without their zstd wrappers, and no array header for each write | 11,140 |
| Also steps of whole milliseconds as their number | **11,126** |

Longer frames would have saved as much, but a cut wastes half a frame.

## Pacing

The pacing is unchanged. Two things around it were wrong at first, and `crates/sync/tests/lost_node` showed both on 2,000 simulated links.

| Sender | Share of the link | Stall at the 99th percentile | Worst stall |
| --- | ---: | ---: | ---: |
| Format 1 | 0.746 | 4.32 s | 4.78 s |
| The first of format 2 | 0.741 | 4.54 s | 5.62 s |
| It remembers every upload whose reply alone was lost. The first request after a cut is a quarter as long. | 0.737 | 4.64 s | 5.13 s |
| It also halves requests only if one that followed no other was lost whole | 0.741 | 4.37 s | 5.13 s |
| That, with the first request after a cut half as long, as before | **0.746** | **4.33 s** | **4.78 s** |

The shorter first request was a wrong guess. Behind a balancer, the 90th percentile fell from 4.6 s to 4.1 s, since the cloud no longer makes an upload wait for the one ahead.

## When writes become final

A write is made final only when its turn comes. That needs no separate note of where a backlog ends, and a cut in a backlog costs a question about one stream instead of a survey.

## Refusals

A refused certificate cost up to 500 MB a day, at one try a second. A budget of wasted bytes would need a burst that covers a short outage, and that burst is spent again at each
restart. So a pause is a share of the time that the failure has lasted, up to 5 minutes. The price is that a tablet may wait that long after a Wi-Fi login, unless its app calls `sync`.

## The sender's rules

| When | The device |
| --- | --- |
| It opens, a reply names another history or other write regions, an upload gets 403, or an hour has passed | makes a survey before it sends or installs anything. It asks about 256 streams at a time. A device with no writes takes a poll's standing instead. |
| A request has failed, and the next write isn't final | makes a survey first. Writes that are final go without one. |
| The next write isn't final | makes all its writes final. A backlog is therefore confirmed before the captures that were made while it drained. |
| The cloud has yet to hear of some streams | announces them, oldest first, in up to a quarter of each upload. Until all fit, the oldest writes go first, and not the deletes, unless those are [adds with no seat](bugs/delete-waits-for-a-seat.md). |
| An upload is cut | asks which of its writes have arrived, so a cut wastes about one frame. |
| A capture's home is not a write region, as after a restore from before a move | keeps it pending until the device is assigned there. A sync does all else, and then fails. |
| A write region's log is damaged | sends the writes that it lacks again after each survey. A sync does all else, and then fails. |
