# A node that relayed a read resolved the dot segments of its id

**How it showed.** Through a node that was not the writer, the id `..` got 404, `a/../b` got the record `b`, and a longer one reached
a route for peers, with the peer key.

**Cause.** The HTTP client parses the relayed path as a URL, which resolves dot segments and turns backslashes into slashes.

**Fix.** A request is relayed only if its path comes out of that parser unchanged. Any other is served by the node that has it, as any node
can serve any region. Escaping doesn't work: the parser resolves `%2E%2E` too.

**Test.** `an_id_with_dot_segments_is_the_same_record_on_every_node`.

**Cost.** Such a read may have to publish the region on a node that is not its writer.
