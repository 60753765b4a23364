# A gateway's refusal was taken for the cloud's

**How it showed.** An independent tester of the core put a gateway in front of the cloud that answered 403 with `{"error": {"message": ...}}`. The tablet's 500 confirmed captures became
pending again, and a wipe that followed kept them all. The status also said `revoked`.

**Cause.** Any JSON with that field counted as the cloud's own error. That did little harm until a 403 to an upload came to mean that the store had gone back.

**Fix.** A 403 is the cloud's only if it has one of the two messages that every release sends to a device. A check of the code alone was not enough, since gateways use `forbidden` too.
A 401 must have the code `unauthorized`, and the next accepted request still undoes it. Any other error must have a code that is a string.

A tester of the fix showed that a gateway may use that code too. That is still open, and `nor_does_a_401_that_has_the_clouds_own_code` is expected to fail.

**Test.** `a_gateways_refusal_in_json_unconfirms_nothing_and_revokes_nothing`. One older test imitated the cloud's 403 with a made-up message, and now uses the real one.

**Cost.** The two messages are now a part of the protocol.
