# Which code: scalar, trellis or product quantization

## Problem

Codes are two thirds of a tablet's disk and nearly all of its first download. The limit is 350 bytes
an insert, and 1 GB for 2M records with their leaves. Whatever recall the codes lose, the search
must win back by scanning more, so their quality is also search time.

## Options, measured

100,000 real text vectors, 2,000 held-out queries, 100 anchors, every record scored. Each scheme
codes the same rotated residuals at one width, and gets the same correction along the original. The
script is `tools/compare_codes.py` in commit 4f06261 (removed in c5f50a9); PQ and OPQ are Faiss's.
Bytes leave out the header. One run, so recall is good to about 0.001.

| Bytes | Uniform scalar: error, recall | Trellis: error, recall | PQ: error, recall | OPQ: error, recall |
| ---: | --- | --- | --- | --- |
| 192 | 0.092, 0.948 | 0.067, 0.961 | 0.081, 0.955 (192 × 8 bits) | 0.081, 0.954 |
| 240 | 0.049, 0.971 | 0.034, 0.981 | 0.044, 0.973 (192 × 10) | |
| 288 | 0.025, 0.984 | 0.017, 0.988 | 0.024, 0.985 (192 × 12) | 0.024, 0.984 |
| 336 | 0.013, 0.990 | 0.008, 0.993 | 0.024, 0.986 (384 × 7) | |
| 384 | 0.007, 0.994 | 0.004, 0.995 | | |

At the error of the 288-byte trellis, the scalar code needs 317 bytes. PQ, which only reached it by
extrapolation, needs about 315. So the trellis saves 55 to 60 MB a tablet, or 38 minutes at 200 kbps.

- **PQ has no room to win at these rates.** Six bits a value allows pieces of only two values, which
  is hardly a vector quantizer. Faiss's k-means also converges badly on single values: 384 × 7 should
  reach 0.011 in theory. OPQ found nothing that a random rotation hadn't.
- **Scoring 80 codes** took Faiss 19 µs at 192 bytes and 354 µs at 288, mostly to build the query's
  table. The trellis takes 4 to 7 µs. A scalar code would need no curve, and by its instruction count
  about half of that; no kernel was written for it.
- **A codebook is state.** Retraining one changes every code: 650 MB for each tablet, 7 hours at
  200 kbps, 26 TB for the fleet. Never retraining it leaves one codebook for data that drifts, and
  one error for crowds that need 4 to 13 bits.

The trellis has eight states. Its encoder takes about 5 µs a point, a quarter of all encoding.

## The curve

Levels should be denser near zero. A table would need 2^14 entries at the widest, so they follow a
polynomial that every width shares. Error × 2^bits at 6 bits, on 400 Gaussian vectors:

| Levels | Error |
| --- | --- |
| even | 1.64 |
| cubic, 0.5 t + 0.5 t³ | 1.27 |
| first guess: 0.62 t + 0.1 t³ + 0.28 t⁵, with the peak slightly clipped | 1.34 |
| 0.55 t + 0.45 t⁵ and 0.5 t + 0.5 t⁵, scale 1.02 times the peak (0.53 chosen) | 1.22 |
| the same, best of 16 scales | 1.21 |

Clipping the peak was a wrong guess: the trellis can't always reach its outermost level, so it wants
slack. Trying several scales isn't worth its time.

## The error along the point

At first only dot had a factor that makes the error perpendicular to the original. Cosine used the
plain distance to the decoded point. Working out a faster scorer showed that the same factor helps
cosine, since the error then meets only sin θ of the query and not 2 sin(θ/2). For two bytes, the
recall of queries in random directions rose from 0.967 to 0.976 on text, and from 0.969 to 0.976 on
photos.

## Scoring

| Version, hot, ns | A code | A new anchor |
| --- | ---: | ---: |
| floats, summing squared differences | 63 | 70 |
| the same, with bytes grafted into floats instead of converted | 62 | 70 |
| one product in 16 bits, falling back on floats (chosen for cosine) | 45 | 42 |

The usual estimator folds the anchor into a stored constant. It cancels badly for a near-duplicate or
a large offset, which is why floats remain as the fallback, and for l2.

Cold, 200 codes over 100 anchors take 20 µs, of which 12 are in the kernel. Skipping the prefetch of
known anchors, prefetching the anchors' table ahead and other leads each gained nothing. With 25
anchors it is 16 µs. But a tenth of the anchors costs 5 bytes a record, and couples the groups.

On NEON, unpacking plane by plane took 2,610 cycles a code in the Cortex-A55 model. Transposing the
planes takes 1,930.

## The rotation

The published recipe mixes a point's two halves after each Hadamard round. A test of every axis
failed: at 384, 768 and 1,536 dimensions some came out with peaks of 7.6 to 12 standard deviations.
Without that step the peaks were about 5, and it was faster. A round over the middle was added for
widths just under a power of two, where front and back hardly overlap.

Under l2, rounding inside the rotation limited recall on offset data:

| Offset over spread | Single precision | Double precision (chosen for l2) |
| --- | --- | --- |
| 30,000 | 0.981 | 0.984 |
| 100,000 | 0.964 | 0.983 |
| 300,000 | 0.901 | 0.974 |

It costs an l2 query 1.5 µs.

## A trial in a region's first import

Three bugs had one cause: [weak directions](bugs/very-weak-directions.md), [marks of missing values](bugs/marks-of-missing-values.md) and [hidden hits](bugs/hidden-hits-in-a-large-region.md).
More bits mended each, but bits for everyone cost too much, and a new probe in the recall check would make tablets download their regions again. In a first import no tablet holds anything yet.

| Where the hard queries are tried | Why not, or why |
| --- | --- |
| On an even sample | The gaps behind hidden hits shrink as a region grows, by a factor that depends on the data. Not built. |
| On the finished codes, as the check does | Most large imports would be encoded twice. Not built. |
| **On each query's 33 best hits in the whole import** | The import already finds exact neighbours while it routes. So up to 12,700 records are encoded on trial, once for each bit, and the region once. |

Those records lack many of their neighbours, so their trial codes might be coarser than their real ones. On text the losses were 0.0247 and 0.0281 on trial, against 0.0236 and 0.0249 in the whole region.
A kind of query that twelve more bits don't serve gets no say, so no region pays for bits that don't help. The bits are the region's `extra_bits`, which 0.4.0's nodes obey too.

The allowance fell from 0.035 to 0.025, in the trial and in the check, to leave the search 0.02. An upgraded region whose loss lies between the two is encoded again at its next check.

**What it costs ordinary data.** The texts are 29,700 sentences of software manuals by MiniLM, with 300 more for queries and every code scored.

| Data | Extra bits |
| --- | ---: |
| 2,000 Gaussian records of 8 or 64 dimensions, and clusters or bursts of 8 to 384 | 0 |
| 2,000 Gaussian records of 384 | 1 |
| The texts | 0 |
| The texts, in a full tablet's leaner codes | 1 |

| The texts in a full tablet's codes | Bits a value | Recall | Behind 100 hidden hits | Random directions behind 100 |
| --- | ---: | ---: | ---: | ---: |
| No extra bit | 8.34 | 0.998 | 0.973 | 0.938 |
| One | 9.34 | 0.998 | 0.985 | 0.967 |

**What was left.** 2M texts and other models were not tried. Queries in random directions are harder behind hidden hits than a region's own records are. By the last column they would cost a full tablet a second bit, and so about
all of its 1 GB, so they are not among the trial's. A region that grew by small writes, or far beyond its first import, kept the bits that it had, until [each doubling got a trial](bugs/weak-directions-by-upserts.md).

## Telling old codes

No snapshot says which release made a code, and 0.4.0 has upgraded stores without noting it. A new mark would miss those, and a node of 0.4.0 would drop it. So the status reads about a thousand neighbouring codes, and compares
each one's error with what the encoder would tolerate among them. Without the spare bits that is half of the tolerance or more, and with them a quarter or less. Of 128 texts' codes, 125 old ones were over 0.4 of it, and no new one.
It reads no original, and the answer is cached until a sixteenth of the region has changed.
