# A running tablet accepted an expired certificate

**How it showed.** Three of three syncs on new connections succeeded after the expiry, until the app restarted. An independent test of clients and files found it.

**Cause.** A resumed TLS session shows no certificate, and earns tickets for another week.

**Fix.** The tablet keeps the chains that each server has shown, and checks them again before it offers a session. If one fails, it drops that server's sessions. Turning resumption off would cost busy nodes a full handshake for each connection.

**Test.** `a_session_is_resumed_only_until_its_certificate_expires`.

**Cost.** A resumed connection costs the tablet one check of a chain.
