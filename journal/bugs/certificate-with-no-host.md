# A node served a certificate that names only an e-mail address

**Found by** an independent check of the promises. Release 0.3.0 does it too.

**How it showed.** The node started, though no tablet could accept its `--tls-cert`. A renewal to such a certificate would have replaced the good one.

**Cause.** The check asked only whether there was a `subjectAltName`.

**Fix.** That must have a DNS name or an IP address.

**Test.** `tests/faults/cloud/certificate_that_names_only_an_email_is_served.py`.
