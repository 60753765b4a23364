# Which queries the benchmark asks

## The problem

The shift change asked only held-out queries, of records with no payloads. On 2M real text vectors that hid a p99 of 43 ms and a
recall under 0.95 for what people type. `cellsync fleet` must work with no download, so the generated data needs a kind of query
that is as hard as a typed fault note.

## What "as hard" means

The first guess was to match the cosines of the first and the tenth hit, 0.50 and 0.43. That is not enough. The mean of three
held-out vectors has nearly those cosines, and is as easy to route as a held-out query: its neighbours are in the best clusters of
three topics.

So a second measure was added. Train 8,192 centroids, rank them for the query, and count the true top ten that lie within the first
N rows. There are no second copies here, so the shares are lower than the product's. The figures are from PyTorch, on 2M vectors
and 300 queries, with a copy of the generator. H is a held-out vector, C a topic's centre, W one of the directions that topics share,
and N noise of unit length.

| Query | Cosine, 1st / 10th | 2,500 rows | 10,000 | 40,000 | 160,000 | 320,000 |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| real, held-out | 0.77 / 0.64 | 0.76 | 0.91 | 0.97 | 0.99 | 1.00 |
| **real, fault note** | 0.50 / 0.43 | 0.61 | 0.76 | 0.87 | 0.94 | 0.97 |
| real, misspelt note | 0.48 / 0.42 | 0.54 | 0.70 | 0.82 | 0.93 | 0.96 |
| H | 0.71 / 0.65 | 0.85 | 0.96 | 0.98 | 0.99 | 0.99 |
| H + H + H | 0.48 / 0.44 | 0.71 | 0.93 | 0.98 | 0.99 | 1.00 |
| H + N | 0.51 / 0.46 | 0.81 | 0.92 | 0.95 | 0.96 | 0.98 |
| W + W | 0.52 / 0.45 | 0.49 | 0.58 | 0.64 | 0.72 | 0.79 |
| 0.7 H + W + 0.7 N | 0.50 / 0.43 | 0.43 | 0.54 | 0.65 | 0.74 | 0.80 |
| H + W + W | 0.47 / 0.42 | 0.63 | 0.80 | 0.87 | 0.92 | 0.94 |
| C + W + W | 0.50 / 0.46 | 0.67 | 0.83 | 0.92 | 0.95 | 0.97 |
| 0.85 C + W + W | 0.48 / 0.43 | 0.58 | 0.75 | 0.84 | 0.90 | 0.92 |

Queries with the very same cosines range from far easier than real ones to far harder.

## The choice

`scattered` is 0.9 C + W + W, between the last two rows. Its tail is a little heavier than a real fault note's. The mean of three
and the noisy query stay in the mix as kinds of their own. The stored vectors are unchanged, so `--preset bench` still compares any two
versions.

On 100,000 rows 0.1.0's search had a recall of 0.943 on `scattered`, while every set of the old small test passed. That is now a test.
