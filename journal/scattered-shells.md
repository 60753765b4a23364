# What a scattered shell loses, and why no free rule was found to mend it

## Problem

Under l2, means of a shell that is one in fifty of the new records get a recall of 0.94. The [batch check](batch-check.md) and [the encoder's own search](odd-records-in-the-encoder.md)
had each only moved that edge. Nobody had measured the misses, or tried a rule that needs no detection.

## Method

The shell is 300 unit vectors of 320 dimensions that were shifted by 0.5. It falls into a region of 31 cells, whose ordinary clusters have a radius of 0.7. A query is a mean of two fifths of the shell.
A *shortfall* is as in [the promises](../docs/promises.md#near-ties), which bound it by 0.002 on average and by 0.006 for any query. Gaps and errors are on that scale too.

Figures "through the publisher" are of the test's own set-up, with 50 queries. The others are of the encoder alone, with no batch check: means of three seeds, with 200 queries each, whose 300 true best were scored.
The commit "Try rules for scattered shells that need no detection" has the rules and the program, `crates/codec/examples/scattered.rs`.

## The test's misses are near-ties

| | Recall | Mean shortfall | Worst query's | Error of a score | Gap after the tenth |
| --- | ---: | ---: | ---: | ---: | ---: |
| The test, through the publisher | 0.940 | 0.00022 | 0.0018 | | |
| Four other seeds of it | 0.926 to 0.976 | up to 0.00016 | 0.0015 | | |
| The encoder alone, one in ten | 0.942 | 0.00019 | 0.0019 | 0.00037 | 0.00026 |
| 20,000 real texts under l2, searched for 200 others | 0.991 | 0.00004 | 0.0013 | 0.00061 | 0.0036 |

The worst hit of any of the test's queries is truly the 19th of 24,300. The shell's scores are more exact than those of real text, but its gaps are 14 times smaller.

## The share decides only whether a detector fires

| The shell is one in | 1 | 3 | 10 | 25 | 50 |
| --- | ---: | ---: | ---: | ---: | ---: |
| The encoder, with its search for shells off | 0.907 | 0.907 | 0.907 | | 0.913 |
| Through the publisher, without the batch check | | 0.924 | 0.928 | 0.924 | |
| Through the publisher | | 0.980 | 0.976 | 0.948 | 0.940 |

Three other things set the loss.

- **The shift.** A code keeps its distance from the origin, so its error tells on a query only as far as that query lies from there. With no detector, shifts of 0, 0.25, 0.5 and 1 get 0.974, 0.942, 0.907 and 0.896.
- **The number of members,** which narrows the gaps. With no detector, 1,500 members get 0.819.
- **The spacing of the records around it.** Where a cell has few members, their codes suit that cell. Among clusters of radius 10, the scores of members in cells with under 32 of them were off by about 0.002, and the others' by under 0.0001.

## A sibling is worse, and breaks the bound

Among clusters of radius 10, a shell that is shifted by 2 and is one in fifty gets these figures through the publisher.

| Seed | Recall | Mean shortfall | Worst query's |
| ---: | ---: | ---: | ---: |
| 1 | 0.896 | 0.0011 | 0.0043 |
| 2 | 0.814 | 0.0016 | 0.0054 |
| 3 | 0.894 | 0.0015 | 0.0058 |
| 4 | 0.972 | 0.0005 | **0.0062** |

With the encoder alone the worst was 0.0076. So scattered shells as a kind can't be listed among the near-ties. The bound assumes that a code's error suits the distance to its nearest neighbours, and here most of those
lie in another cell. Queries that lie among the members, and not at their centre, keep 0.985.

## Rules that were tried

Each is on top of the encoder's search for shells. The first three columns are recall, with the worst seed's in brackets. The last two are the bytes of a code, for 20,000 real records under l2.

| Rule | Shift 0.5 | Shift 1 | The sibling | Text | Photos |
| --- | ---: | ---: | ---: | ---: | ---: |
| None | 0.942 (0.932) | 0.952 (0.929) | 0.933 (0.862) | 329.1 | 377.1 |
| Errors in the two kept distances count 40 times as much | 0.946 (0.940) | 0.956 (0.933) | 0.929 (0.859) | 329.2 | 377.1 |
| Two more bits if the nearest neighbour is 1.1 times as far as the anchor | 0.982 (0.977) | 0.954 (0.930) | 0.938 (0.863) | 366.0 | 378.4 |
| Two more if it is 0.8 times as far as the group's median record | 0.970 (0.965) | 0.953 (0.929) | 0.935 (0.864) | 350.2 | 377.2 |
| Two more if it is 1.3 times as far as the group's records usually are from their anchors | 0.976 (0.969) | 0.981 (0.974) | 0.933 (0.862) | 329.2 | 377.5 |
| Every ball counts as a crowd of 24, not 8 | 0.943 (0.934) | 0.953 (0.929) | 0.964 (0.929) | 333.5 | 382.0 |
| Every ball counts as a crowd of 1,000 | 0.963 (0.955) | 0.962 (0.937) | 0.979 (0.959) | 351.9 | 395.6 |
| Two more bits for every code | 0.980 (0.976) | 0.984 (0.976) | 0.962 (0.933) | 425.1 | 473.1 |

**The fifth row looked like the answer,** as it is all but free. But it only finds a shell that is looser than the records around it. Among clusters of radius 3 it changed nothing, and left 0.908 at a shift of 1. The test itself got 0.946.

**Keeping one more quantity exactly can't help,** though a code has two idle bytes under l2. For a query at `c`, a code with the error `e` is off by `2 e · (x − c)`. The encoder already removes `e · x`, and the second row shows that little of it is left.
The rest is `e · c`. One record says nothing of `c` but its part along `x`, so a quantity that is chosen without finding the shell removes about one part in 320 of that error's square. Only a smaller `e` helps, and that takes bits.
No fixed number of bits is enough either, since the gaps shrink with the members: with no detector, two more bits give 300 members 0.972, and 1,500 members 0.950.

## Decision

No rule was added, and both detectors stay, since each saves recall that nothing else does. The test still expects to fail, and now first asserts the bound. The sibling has a test that is expected to fail too.

This is no proof that the loss can't be mended: a shell that is found gets 0.98. One design was not tried. A shell that one cell shows could be kept in the region's metadata, so that its members in every other cell get finer codes.
In the sibling, 73% or more of the members lay in cells that had 32 or more. That wouldn't depend on the share, and might replace the batch check, but it is detection, and stores something new.

## What mended it later

Recall has since been put before bytes, so every code gets [two spare bits](near-ties.md#paying-for-the-kinds-that-can-be-mended). Through the publisher that gave the test 0.974 to 0.988 on four seeds, and the sibling 0.928 to 0.982.
So an *island*, which is a ball whose next point lies four times further out, now counts as a whole crowd however few it holds. The sibling then got 0.966 to 0.992 on eight seeds, and 20,000 real texts kept their bytes.

Counting every ball so that is a quarter of its group's usual distance did as well, but cost data of few dimensions a bit. Codes of up to 256 values, which already have one more bit, are left as they were.

An independent test then found what the rule costs pairs of photos: up to two thirds more than 0.3.0's bytes, and 1,800 bytes for an insert that has its two old neighbours encoded again. So it now applies under l2 alone, where that cost remains.
