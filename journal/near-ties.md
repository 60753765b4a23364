# Near-ties that no code of this size can part

[The last section](#paying-for-the-kinds-that-can-be-mended) says which kinds have since been mended. The figures before it are of the codes of release 0.3.0.

## Problem

Five kinds of query got a recall under 0.95: [crowded dimensions](bugs/crowded-dimensions.md), [weak directions](bugs/few-small-dimensions.md), [hidden hits and heavy weights](bugs/recall-behind-hidden-hits.md), and
[lone near-duplicates in several regions](bugs/near-duplicates-in-several-indexes.md). Each had a test that was expected to fail, and more bits had only moved each. Nobody had measured how bad the wrong hits are.

## How bad they are

The *shortfall* is how far the true score of the worst of the ten hits lies behind that of the true tenth. [A later section](#each-kind-of-query) has it for each kind. Its mean is 0.0015 at most, and the worst
single query's is 0.0037. Ordinary typed notes, with a recall of 0.99, have a worst of 0.0018.

That is no accident. A hit displaces a better record only if their two errors outweigh the gap, so the shortfall is at most twice the largest error among the rivals, whatever the query. A code's error `e` is
spread evenly over `D` dimensions, so a score is off by about `e / √D`, or 0.0005 on text. Even when every hit is wrong the shortfall only grows as the root of the logarithm of the number of rivals. Hiding 100, 1,000
and 10,000 hits gives means of 0.0003, 0.0010 and 0.0015. The bound is measured on regions of up to 20,000 records, and is not proved for every query.

## Why no code of this size keeps recall

The claim: for any way of coding 384 dimensions in 350 bytes a record, some data and some kind of query, of the kinds above, get a recall far under 0.95. The tablet answers offline, and the code is made before the query is known.

1. Take records whose values are independent and Gaussian, with unit length on average. 350 bytes are 7.3 bits a value. By Shannon's rate-distortion bound, any code of that rate leaves a mean squared error of at least
   2^-14.6 of the variance: an error of 0.0064. That holds for trained codebooks, for codes of varying length, and for codes of a whole region at once.
2. A code may put its error where it likes, but the error's total is fixed. So along a random direction a score is off by at least 0.0064 of the scores' deviation, in the root mean square. Entropy says more: what the
   tablet doesn't know of a record is at least 384 × (h − 7.3) bits, where h is one value's entropy. So it can't know most records, or most directions, much better at the cost of a few.
3. Two records whose scores differ by much less than that error are then ranked by chance. So recall needs the gaps around the tenth place to be larger than the error, and a user can make them as small as they like.

| Kind | The gaps around the tenth place | Each further bit buys |
| --- | --- | --- |
| `h` best hits hidden | shrink as `1 / h`, down to 2.5 / n of a deviation in the middle of `n` records | twice the depth |
| A bounded dimension | shrink as `1 / n`, and far faster where it saturates | twice the records, or far less |
| A weight `w` on a category | stay, while the error grows `w` times | twice the weight |
| A direction that is `s` times weaker | shrink as `1 / s` | twice the weakness |
| Near-duplicates `d` apart | shrink as `d` | half the distance |

The first row settles the claim by itself, for any data that is about as rich as this. In the middle of 2M records the ten best span 0.00001 of a deviation, which is 500 times less than the least error. Parting them
takes about 13 more bits a value: 970 bytes, or 1.9 GB for a full tablet that has 1 GB of memory. The other rows can be mended one data set at a time, as the next section says.

## What the argument doesn't rule out

- **A code that is made for one kind of query.** One that stores a category exactly, or spends its bits on a few bounded dimensions or weak directions, mends that case. It can't when all 384 dimensions are bounded, as in
  the test, and no such code mends the first row. The encoder [does this](code-widths.md#where-the-encoder-departs-from-the-rule) for small dimensions, and a payload filter does it for a category. A basis trained on the weak directions would have to be
  sent again when the data drifts, and every code with it. Real text is less rich than the Gaussian: a trained basis might save it a bit or so, of the 13.
- **Originals on the tablet's disk,** to score doubtful hits again. They take 3 GB where 1.3 are allowed, and 1,536 bytes an insert on the link where 350 are.
- **Asking the cloud.** A search never waits on the network.

## Near-duplicates: coding with sight of other regions

An encoder that sees the other regions [does mend these](bugs/near-duplicates-in-several-indexes.md#lone-near-duplicates-not-fixed), so for them the limit is one of cost. Seeing only the regions that share a tablet is cheaper than seeing all 300,
but it was not built, for these reasons.

| Cost | Figure |
| --- | --- |
| Each write is compared with its cell in every such region. | One record takes 2.5 ms beside 1,000 codes, 8.4 ms beside 3,000, and 174 ms beside 16,000, where the group is cut into parts. Two regions keep the promise without it. |
| Both records of a pair need the finer code. | A write to one region makes up to 15 others publish. Each has its own log and writer, and none waits for another today. |
| One reassignment can make two regions neighbours. | Two full regions are 2 × 10⁹ pairs within cells, and more across their borders, before the tablet's recall holds. Every tablet of both then downloads the finer codes. |
| The finer codes are larger. | With 3 to 8 regions they took 9.0 to 11.1 bits a value, or 440 to 540 bytes at 384 dimensions, where 350 are allowed. Each region's anchors are its own, so 16 regions would do no better. |

The gain would be a mean shortfall of 0.000008, or less for closer duplicates: a tenth of what an ordinary query has. Every hit is the right thing, and only the choice among its variants differs.

## Tests

`crates/codec/tests/codec/near_ties.rs` has the data of the five tests that were expected to fail, and the means of 5,000 that had none. Each asserts the bound.

## An attempt to refute this

**The claim holds for hidden hits.** Step 2 is loose about a code that is uneven, but a shorter argument needs no such step. Suppose that a tablet kept its recall however many hits were hidden. Paging through a region would then give each
record's rank for a query to within a few places, and so its score to about 0.00001 of a deviation. Doing that for 384 directions rebuilds most records hundreds of times more exactly than step 1 allows. A second, finer code on the disk
doesn't escape that, since the 350 bytes are a limit of the link.

**For the other kinds it doesn't hold.** A weighted category, a few weak directions and near-duplicates in several regions could each be mended, as the sections above admit. So could a hundred hidden hits, with a bit or two more. Those are
limits that were chosen for their cost. The exception to the promise must also name its kinds: every miss of any code is a tie within that code's error, so an exception for near-ties as such would excuse any recall at all.

**The mean of 0.002 is not shown for a full tablet, and probably fails there.** More records put more rivals within an error of the tenth place. A model with Gaussian scores of 384 dimensions, Gaussian errors and 40 queries a case gives these mean shortfalls.

| Records | Hidden | Errors of 0.0005 | Of 0.00066 | Measured on text |
| ---: | ---: | ---: | ---: | ---: |
| 20,000 | 1,000 | 0.0009 | 0.0012 | 0.0014, in a full tablet's codes |
| 20,000 | 10,000 | 0.0011 | 0.0018 | 0.0015 |
| 2,000,000 | 1,000 | 0.0011 | 0.0016 | |
| 2,000,000 | 10,000 | 0.0015 | 0.0021 | |
| 2,000,000 | 1,000,000 | 0.0021 | 0.0028 | |

A full tablet's codes match the larger error or a little more. No single query of the model passed 0.0035.

**Odd records that trickle in are no near-tie,** since [finer codes for them alone](odd-records-in-the-encoder.md) restore their recall.

## Each kind of query

These are the known kinds of query, with every code scored.

| Query | Recall | Mean shortfall | Worst query's | What to do |
| --- | ---: | ---: | ---: | --- |
| An ordinary typed note, for comparison | 0.99 | 0.00008 | 0.0018 | |
| A filter hides its 100 best hits, or they are deleted | 0.91 | 0.0003 | 0.0027 | To show more hits, raise `k`. |
| The same with 1,000 hidden, in the leaner codes of a full tablet | 0.44 | 0.0014 | 0.0031 | |
| The same with half of the region hidden | 0.17 | 0.0015 | 0.0037 | |
| It is made of the ten directions in which the texts vary least | 0.91 | 0.0004 | 0.0021 | |
| It gives a weight of 20 to a category that is joined to the vector | 0.87 | 0.0003 | 0.0018 | Filter on a payload. |
| Under l2, a mean of 5,000 centred unit vectors | 0.89 | 0.00006 | 0.0003 | |
| Under l2, a note that is scaled to a hundredth | 0.92 | 0.00005 | 0.0003 | |
| One dimension of uniform vectors | 0.92 | 0.000008 | 0.00004 | |
| One dimension of saturated tanh outputs | 0.04 | 0.000009 | 0.00004 | |
| A negated sparse mixture of topics | 0.10 | 0.00002 | 0.00005 | |
| A thing with one near-duplicate in each of 16 regions, at a cosine of 0.9996 | 0.87 | 0.000008 | 0.00003 | Keep such records in one region. |
| The same at 0.999996 | 0.67 | 0.0000004 | 0.000001 | |

The first eight rows are of 20,000 real texts, and the next three of 20,000 generated vectors with five more bits, each with 384 dimensions and 200 or 300 queries. The last two
are from `crates/codec/tests/codec/near_ties.rs`, which asserts the bound on generated data of each kind.

The next table is of a tablet's search on default settings, in 2,020,000 real texts under cosine. A `$not` filter hides each query's true best hits.
There are 100 queries each of fault notes, questions, single words and random directions, and five of each in the last row.

| Hidden hits | Recall | Mean shortfall | Worst query's |
| --- | ---: | ---: | ---: |
| None, for comparison | 0.98 | 0.0002 | 0.019 |
| 100 | 0.85 | 0.0006 | 0.0052 |
| 1,000 | 0.42 | 0.0009 | 0.0029 |
| Half of the region | 0.005 | 0.0006 | 0.0011 |

## Paying for the kinds that can be mended

Recall comes before the targets of 350 bytes and 1.3 GB, so two things changed. Each figure is for 20,000 real texts by MiniLM, in a full tablet's codes, with every code scored and 200 or 300 queries.

| Codes | Bytes | 100 hidden | 1,000 hidden | The ten weakest directions | A category with a weight of 20 | Near-duplicates in 16 regions, 0.06, 0.02 and 0.002 from their thing |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Release 0.3.0's | 304 | 0.892 | 0.466 | 0.857 | 0.843 | 0.912, 0.781, 0.625 |
| Two spare bits | 400 | 0.965 | 0.797 | 0.962 | 0.954 | 0.976, 0.934, 0.690 |
| **… and an outstanding dimension kept** | 400 | 0.965 | 0.797 | 0.962 | 0.996 | 0.976, 0.934, 0.690 |
| The same in a smaller region's codes | 422 | 0.975 | 0.838 | 0.977 | 0.998 | 0.986, 0.951, 0.729 |
| A smaller region's, with one spare bit alone | 374 | 0.954 | 0.712 | 0.951 | 0.939 | 0.965, 0.907, 0.662 |
| A smaller region's, with three alone | 470 | 0.988 | 0.913 | 0.986 | 0.981 | 0.996, 0.973, 0.807 |

**Two spare bits.** Only new codes get them, and no code is replaced for lacking them. So an upgrade downloads nothing, and an old region keeps its old recall until its records are written anew.
A probe for weak directions in the cloud's recall check would have made every region of text download again. The bits are the same widths that every release reads.
One bit would not do for 2M texts, which lost 0.15 behind 100 hidden hits. Two should leave about 0.04 or 0.05 of that, but 2M were not measured again.
Among 100,000 Gaussian records behind 100 hidden hits, 8 dimensions got 0.971 without the bits, 16 got 0.956 and 32 got 0.922. So vectors of under 12 do without.

**An outstanding dimension.** If one of a vector's values is six times the root mean square of the others, the encoder moves a few levels to remove the error along that axis, as it does to keep a length. That takes no bytes, and serves up to four such values.
A weight of 100 went from 0.79 to 0.99 on generated data. [A faint category](bugs/faint-category-lost-recall.md) is kept likewise.

On a real node and tablet, the smaller region got 0.973 behind 100 hidden hits, 0.969 along the weakest directions, and 0.986 with a weight of 100. Tablets of 0.2.0 and 0.3.0 got the same, to within 0.001.

**Cost.** An insert of 384 dimensions takes 96 more bytes on the link, and a full tablet's codes 192 MB more of disk and page cache. A first download is that much longer. No search was timed with them.

**What was still open.** [A trial in the first import](codes.md#a-trial-in-a-regions-first-import) has since mended the first of these. The second is [a tie in float32 too](bugs/open-duplicates-in-many-regions.md), but duplicates that lie a little further apart are not.

| Kind | Recall | With three spare bits | Why more wasn't done |
| --- | ---: | ---: | --- |
| Directions that are fifty times weaker than the rest | 0.87 | 0.92 | They need the region's weakest directions in the encoder, or a probe that downloads old regions again. |
| One duplicate in each of 16 regions, at a cosine of 0.999996 | 0.77 | 0.84 | No encoder sees the other regions, and without that each halving of the distance costs every record a bit. |
