# An HTTP client of our own under the S3 library

## Problem

Three faults had one cause: `object_store` builds its own HTTP client, and has no setting for any of them.

- It followed a redirect to another host, with the session token.
- It gave each request 30 s in all, as did the store layer. A backup over 12 Mbit/s carried 174 MiB and saved none of its 132.
- It retried 503 SlowDown like any other failure, so `verify` gave up after 0.4 s.

## Options

| Design | Verdict |
| --- | --- |
| More retries in the library | Not built. They apply to a refused connection too, so a wrong endpoint would take five minutes to fail. |
| A deadline that grows with the size | Not built. A read's size isn't known, and a hung write of 4 MiB would hold its node for minutes. |
| Retries around each command's calls | `backup` had those, and matched the error's English. Every other caller lacked them. |
| A connector that reports each call's progress (chosen) | The same backup carries 132 MiB once, in about the 95 s that the link needs. |

A deadline now counts from a call's last sign of progress. A repeat counts only once it gets further than the earlier tries. Otherwise a path that passes the first kilobytes of every write
would keep a call alive for ever. The same sign stops the repeats that are meant for stuck calls, which would double the load on a slow link.

The connector also sees the header in which S3 names a bucket's region, so one read at the start finds it.

The cost is that the library's own settings for proxies, timeouts and certificates no longer apply. The usual `HTTPS_PROXY` and `SSL_CERT_FILE` do.
