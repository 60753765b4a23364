# The job that reads, promotes and acknowledges

The fleet makes 2,315 captures a second, and the manual's job got through 142. The targets are 10,000 a second, and 0.5 s to promote ten old ids. **Both are missed, narrowly.**

## Method

One region had 2,010,076 held captures of 384 dimensions, from `cellsync fleet load --regions 1 --clients 200 --captures 10000 --kbps 1600`. The store was `cellsync fleet bucket`,
with 20 ms for a read and 40 ms for a write. The job promoted 1% of the oldest 4 to 20 pages. These are single runs on a busy shared machine, and only the last two rows had cores of their own.

| Change | Ten ids, with a cursor | Without | The job, in captures a second | With no read-ahead, and an `ack` for each page |
| --- | ---: | ---: | ---: | ---: |
| Before, with pages of 1,000 | 3.8, 4.1 s | 5.8, 3.4 s | | 142 |
| Read the index side by side, and check a cursor without bisecting the log. Pages of 10,000. | 0.92, 0.91 s | 0.83, 0.84 s | 8,800 | 4,481 |
| Read all of the index after the cursor at once, and no floor for a segment's name | 0.69, 0.78 s | 0.79, 0.80 s | 9,823 | 4,914 |
| Keep segments in the node's cache | 0.55, 0.57 s | 0.89 s when cold, then 0.65 s | 9,921 | 4,980 |

## The roofline

A trace of a promotion's requests shows 0.38 s of calls that follow each other and are no part of the search: two checks of the key, the head, the claim, the commit and the answer.
Reading the captures takes three more round trips. So about 0.45 s is the least with these steps. Checking the key once, and searching while the claim is stored, would each save about 0.05 s. Neither was built.

The cache did little for the job, which by then waited for the feed: a page of 10,000 takes 0.8 to 1.0 s to read, send and parse. Moving some of the parsing to Python's other thread changed nothing that shows.
Regions are independent, so a job with a few threads should pass the target. That was not measured.

## Choices

- **The writer builds the index within seconds,** and not at each collection. Otherwise a promotion has to read up to six hours of the log. It costs one object for 32 slots, as before.
- **Reading ahead is not the default.** A page that was fetched counts as handed out, which changes what a promotion with no cursor takes. Noting the page only once the loop gets it would cost another call, or else race with the promotion.
- **The newest slots are searched before the index is.** Doing both at once saves three round trips, but then promoting a new capture reads or builds segments, which a test forbids.

## Metrics of unacknowledged captures

They were first worked out at any scrape, at most every five minutes. That raised an idle cloud of 300 regions to $47 a month in requests, past a test's limit of $32, and it disturbed every count of requests that is read from `/metrics`.
So a scrape has to ask for them, with `?fleet=true`.
