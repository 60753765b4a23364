# A few HTTP/2 connections with no key filled a node's memory

**How it showed.** Each connection began 16,000 requests whose bodies never came, and took 220 MB.

**Cause.** A connection may have 16,384 streams, which other nodes need, and a refusal waits 5 s for the body.

**Fix.** A request counts against its connection until a caller has let it in (`admission/exchange.rs`). At 16 such requests the
node reads no further request there, and closes the connection if that lasts 20 s. A connection that has shown the peer key is
exempt. A lower limit on streams for everyone was rejected: an older node sends all its held polls on one connection, and its uploads
would wait behind them during an upgrade.

The first version counted a request when the router was called, and paused after each frame. It passed its test, which sent 1,000
requests, but a connection still took 12 MB: the server calls the router from each stream's own task, and read about 550 streams
before any of those ran. Now a stream is counted when the head of its `HEADERS` frame is read, and the test sends 20.

**Test.** `a_connection_without_a_key_has_only_a_few_requests_read_at_a_time` in `crates/cloud/tests/sockets`.

**Cost.** A client's HTTP/2 connection is read a frame at a time. HTTP/1 and the nodes' own connections are not affected.
