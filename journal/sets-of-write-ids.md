# A region keeps sets of write ids

## The problem

In 0.2.0 a region kept one number for each stream, its mark, and logged a frame only after its forerunner. [Writes that may arrive in any order](write-order.md)
need the exact set instead. A set is unbounded, a delete now belongs in several logs, and an add must still cost one commit.

## The choices

| Question | Chosen | What lost, and why |
| --- | --- | --- |
| How does an archived stream come back? | The entry that goes on with it carries its archived ranges. | Merging the state with the archive at each use costs every upload a read of the store. |
| What bounds a stream's ranges? | 16,384, after which a write that would add one is refused. Ranges also count toward a token's streams. | Joining the nearest ranges would confirm writes that never arrived. A few dozen is too low: after a restore that lost writes, a tablet sends again only the captures that it hasn't deleted. |
| What if a frame fills several gaps? | Its runs share one piece of the slot's body. A stored piece that would split is sent inline instead. | A piece for each run stores a frame up to 32 times. Runs that share a stored piece of a megabyte could make a reader fetch gigabytes. |
| What about a delete for a region that doesn't exist? | The region is named in the control log, and counts as deleted until an add comes. | Dropping the delete lets an older add that arrives later win. Leaving the log unnamed keeps it out of backups and erasure. Creating the region makes a misspelt one appear. |
| What if a write region's log is damaged? | The reply names it, and its deletes stay unconfirmed. All other writes go on, and the back office's are ordered without it. | Failing the request stops the tablet everywhere until a restore. Leaving the region out of the write regions confirms a delete that it lacks, and the tablet may then forget it. |
| Which node takes a delete to the other regions? | A short upload goes whole to its region's writer, as before, and that node calls the others. | Checking it on the node that receives it needs the store, so a node that stands aside could no longer relay. |
| When is a 0.2.0 tablet fenced? | By the first entry in format 2, so an upload needs no second commit. A first survey logs an empty one. | Fencing only devices that the region knows misses a first upload that is still under way. |

An import's entry has only the names of its parts. So it takes the time of every enrolled device, and its node reads the head of every write region first.
