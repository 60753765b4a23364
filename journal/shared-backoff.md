# One backoff for regions that fail alike

**Problem.** A tablet that refused its cloud's certificate used bytes at a rate of 25 MB a day in its second minute. Its pauses are still growing then, and a virtual day
showed 2.8 MB in all. But each region has its own loop, so eight regions cost 14.4 MB a day, and a tablet may have 64.

| Option | Against it |
| --- | --- |
| Longer pauses with more regions | The loops fail together, so all would sleep for hours after the fault had ended. |
| One backoff for all regions | One region's lasting fault would make another wait minutes after a passing one. |
| One backoff for each symptom, which the loops take in turn | Chosen. Each loop keeps its first two pauses to itself. |

A day of a refused certificate, a revoked token, a gateway's 403 or a login page now costs 2.8 to 3.3 MB with one region, and 3.4 to 3.9 MB with eight.
