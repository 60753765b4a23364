# A gateway's refusal was taken for the cloud's

**How it showed.** An independent tester of the core put a gateway in front of the cloud that answered 403 with `{"error": {"message": ...}}`. The tablet's 500 confirmed captures became
pending again, and a wipe that followed kept them all. The status also said `revoked`.

**Cause.** Any JSON with that field counted as the cloud's own error. That did little harm until a 403 to an upload came to mean that the store had gone back.

**Fix.** A 403 is the cloud's only if it has one of the two messages that every release sends to a device. A check of the code alone was not enough, since gateways use `forbidden` too.
Any other error must have a code that is a string.

A 401 at first needed only the code `unauthorized`, and a tester of the fix showed that gateways use that too. It now needs one of the two messages with which a node refuses a token.
Any other refusal is retried, and its message shows in the error. That includes the node's own "the key is missing", which means that a proxy has dropped the header.

**Test.** `a_gateways_refusal_in_json_unconfirms_nothing_and_revokes_nothing` and `nor_does_a_401_that_has_the_clouds_own_code`. One older test imitated the cloud's 403 with a made-up message, and now uses the real one.

**Cost.** The four messages are now a part of the protocol.
