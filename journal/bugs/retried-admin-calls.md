# A retried admin call undid a later one

**How it showed.** The Python client lost a reply and sent its call again. Meanwhile someone else had acted. The retry wiped a tablet that had been enrolled again, revoked a new key of the same name, or turned `hold` back into `share`.

**Cause.** Only writes of records had request ids. The other calls ignored the `Idempotency-Key`, as setting a value twice had seemed harmless.

**Fix.** Every admin write has a claim and a verdict, as [late-repeats-ran-again.md](late-repeats-ran-again.md) describes with its tests and its cost.
