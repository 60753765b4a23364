# Long commands behind a balancer

Behind a balancer that timed out, one `retrain` ran eight times and then failed: the client repeated it after each 504,
and nothing told the node that these were one request.

| Option | Problem |
| --- | --- |
| Send white space until the answer is ready | The status goes out first, so a failure would be a 200. A proxy that buffers defeats it. |
| `POST` returns a job id, and `GET /v1/jobs/ID` gives its state | Each command needs a stored state and a lease, to tell a slow job from a dead one. Old clients gain nothing. |
| **The same request again joins the job, and gets 202 while it runs** | Chosen. |

The request is its own handle: its key, `Idempotency-Key`, path and body name the job. Repeats are passed on to one node, which
keeps its jobs in memory. If that node dies, the next repeat starts the job on another, so no lease is needed. A 0.1.0 client
repeats with the same key after a 504, and so joins too.

That leaves each command to be safe to start again. An import, a promotion and a rollback have their ticket in the region's log.
A retrain stores the epoch that it first saw, and only finishes the rollout if there is a newer one. A restore stores the version
that it jumps to, and skips the regions that are there.

A first sketch reset the client's retries at each 202. A job that fails after a second, each time, would then be started for ever.
Failures are also not kept once they are delivered, or an import that was refused would stay refused after its cause was mended.

# Replies that nobody reads

66 stalled feed readers killed a node under a 3 GB cap: a permit covered making a page, and not sending it. Holding the permit until
the last byte would bound the memory, but then 16 stalled readers stop every other for two minutes. So replies count by their bytes,
for as long as those live, and when the feed's share is full its pages shrink to what a connection buffers anyway.
