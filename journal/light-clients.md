# Light clients that do what a tablet does

## The problem

The load test's clients copied a tablet's habits by hand, downloaded nothing, had no TLS and were never cut. Any change to the
device's pacing or routing left the test behind. Real tablets cost 10 MB and several threads each, so 40,000 don't fit.

## Decisions

**The sync.** The clients implement the two traits of `cellsync-sync`, and bring their own transport. No decision is copied.

**The link.** The real tablets' TCP proxy needs a port for each client and node, and two more sockets for each connection: 24,000
listeners on a driver of 4,000 clients. Pacing bodies above the HTTP library is cheap, but leaves out handshakes and headers, and
can't reset an idle connection. So the link is a wrapper around the socket, below TLS. reqwest doesn't let a caller wrap its
sockets, so the transport is hyper's connection API and a small pool. That also gives the moment when an upload's last byte left.
The proxy and the paced body were judged on paper, and not built for this.

**The downloads.** 300 full regions would take 1.4 TB. A region of 10,000 vectors with 4,200 inserts and deletes and a retrain brings
a client 1.96 MB, where a full one brings 2.0 to 2.2 MB. The bytes on the wire are right, and the nodes' caches have an easier life.

**The read-back.** A history of 144M captures doesn't fit in memory. Each capture follows from its client's number and its place,
so the reader of a feed checks it as it streams past, whichever machine sent it. A generated vector takes hundreds of random
numbers. Repeating a pool would be free, but a region that shares stores copies in a few bytes, so each capture is a blend of two
of a pool.

**Stalls.** The old test had a special client in each region that wrote twice a second to every node in turn, which no tablet does.
With over a hundred clients in a region, the gaps between their own confirmations show the same thing.

## What it costs

2,000 clients in two processes, on a shared machine, used 0.9 cores. Real tablets in the same run caught up in 90 and 96 s and
drained in 54 and 57 s. The light clients' medians were 85 and 49 s, and their worst 96 and 66 s.

## A wrong guess

With a node frozen, one client in a region that shares took 129 s to catch up, which looked like a hang. The others had taken a few
seconds. A real tablet then did the same, and had downloaded 1.46 MB where another needed 69 KB. A client that polls late is given
all that the region has shared meanwhile, before it holds the version that it was due.
