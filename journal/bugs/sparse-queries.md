# Two words missed their documents in a large sparse index

## How it showed

Trials after [the fix for one word](hard-queries-on-small-indexes.md) gave two words 0.948 among 700,000 TF-IDF vectors. With spilled copies back, they got 0.947 among a million.

## Cause

The ceiling had been blamed, but the median search stopped at 41,000 codes, a sixth of it. Each word has leaves of its own, which give good hits at once and make the rest seem
implausible. A document that has both words, and leans on neither, lies in a leaf about a third.

## Fix

A query that is zero in seven of every eight dimensions scans everything. That trusts no calibration, and holds at any size. One to twenty words now get 0.989 or more.

Testing whether a few values make up most of the query would also catch two words with noise added, which get 0.961. But dense models with one outlying dimension would then always scan everything.

## Test

`two_words_find_documents_that_lie_in_leaves_about_other_things` got 0.974 without it, and asks for 0.99. The test of one word now turns its vectors off their axes, so that it still tries the stop rule.

## Cost

Every sparse query makes one pass over the sign codes. Among a million vectors of 256 dimensions on a busy machine, one word's p50 rose from 0.2 to 1.6 ms, and a whole document's from 1.5 to 1.9.
Every other query is turned back to its dimensions once.
