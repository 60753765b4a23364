# Thousands of copies of a vector stalled the encoder, and got coarse codes

## How it showed

One write beside 60,000 copies of a vector was reported to stall its region for over a minute, and to send every copy to the tablets again. The
next such write did the same. And eight nearly equal vectors with 2,500 copies each got a recall of 0.80.

## Cause

The encoder compares all pairs of a group. The write made every copy a suspect, and each was compared with all the others. Encoding them again
cut the group into parts, of which only one had the new point, so the rest came out no finer. The same cut gave each family a part of its own, where
nothing showed that it had close neighbours.

## Fix

Equal points, and equal settled codes, are one member of the group with a count. The counts weigh in the neighbourhoods and in what an anchor saves.
All the copies get the one code.

That mended the encoder alone, but through a node the families still got 0.868, since it needn't encode them in one group. So a point with sixteen
copies or more is now kept to a millionth of its length, whatever its neighbours. An anchor carries that precision once for all of them.

The survey of suspects still compared each with its whole group, which is quadratic if they are distinct. Many are now surveyed in parts. That was found by reading:
two writes amid 40,000 near copies took a node 0.05 s with or without it.

## Tests

`copies_are_refined_once_for_the_writes_beside_them` and `large_families_of_copies_are_told_apart`. Both failed before.

## Cost

One ordered map of the group's bytes. The first write beside the copies may still send them once, now finer. Families that an older release encoded stay
coarse until a write lands beside them, or they are imported again.
