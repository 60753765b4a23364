# An empty Idempotency-Key made separate requests repeats

**How it showed.** A script sent the header with no text, as an unset variable gives. It set a region to `hold`, `share` and `hold`. All three got 200, and the region went on sharing. Commit c35b7ec ended on `hold`.

**Cause.** The empty text was a key like any other, and settings had newly come to honour keys. Changes of records had always had the fault.

**Fix.** An empty key is dropped as the request comes in. Refusing it would stop scripts that worked before.

The same comparison with c35b7ec showed one other difference, which stays. That release ran a request again after a 404 or a 409, though its manual says that a repeat "gets the first one's answer". Now it does get that.

**Test.** `an_empty_key_makes_no_request_the_repeat_of_another`, which failed before.

**Cost.** None.
