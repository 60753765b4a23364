# First downloads behind a caching proxy

## The problem

Five tablets in one depot downloaded five copies of their region, because records were fetched by `POST`, and named
by a version that changes every half a minute.

## Options

**Send every first download to a shared, older version,** and let packs bring it forward. A proxy would then hold exactly one
copy. But a tablet that has lost its replica, or comes back to a region, has already acknowledged later deletes, and would
search their records again for hours. Rejected on paper.

**Name each request by its content.** Chosen. A request covers a fixed group of cells, and its URL is a hash of those cells'
sums. The version travels in a header, which is no part of a cache's key. A tablet that starts twelve hours later finds many
groups changed, and downloads those anew. Five tablets at five consecutive versions cost the cloud under 1.3 copies.

Batches of even size, as before, would not do: one new record shifts every later batch.

## What nginx needed

`Cache-Control: no-cache` means "keep it, but ask each time", and nginx keeps no such reply. `X-Accel-Expires: @1` makes it keep
one that has already expired. My first try with nginx 1.22 still cost five copies, because that version heeds the header
only if it comes before `Cache-Control`.

## The size of commits

Each commit of a first download costs time that grows with the index, so commits of 12 MB made the whole quadratic. They now double.
Sizing them by the index would have stopped an app that lives for ten seconds at a time, so the doubling starts again at each open.
