# A login page in the clear was asked every second

**Found by** an independent check of the promises. Release 0.3.0 does it too.

**How it showed.** A captive portal answered a TLS hello with its page in plain HTTP. The hellos alone came to over 128 MB a day.

**Cause.** Of all that can fail in a handshake, only a wrong certificate counted as a refusal. The rest passed for a cut link.

**Fix.** Any error of TLS itself while connecting is a refusal. A connection that is merely cut or reset still isn't.

**Cost.** After a long wait at such a portal, background syncing takes up to 5 minutes to notice the login, as with any other. A call of `sync` doesn't wait.

**Test.** `tests/faults/tablet/login_page_in_the_clear_is_retried_each_second.py`.
