# The cloud's layers are crates

**Problem.** `crates/cloud` had 40,500 lines, and its node sat in a circle of 27 files. Five lower modules added methods to the node, and a region's commit reached the node through its caller.
Any edit compiled all of it again.

**Options.**

| Option | Against it |
| --- | --- |
| Only move those methods into `node/` | It ends the circle, but nothing keeps the next one out. It was the first step. |
| A crate for each of the 14 modules | Most have under 1,500 lines and one user. It was not tried. |
| Five crates | Chosen. |

| Crate | Lines at the split |
| --- | ---: |
| `admin` | 1,500 |
| `store` | 6,000 |
| `region` | 5,900 |
| `publisher` | 11,000 |
| `cloud` | 16,300 |

**What had to change.** A commit must ask again whether its callers have been revoked, which only the node knows. It now asks the trait `AccessControl`, at the cost of two boxed futures a commit.
The bodies of the admin API became the lowest crate, since a region's log stores some of them.

**What is untidy.** The store's crate has the node's whole `Tuning`, the publisher's part too, because every layer reads it from one context. It also turns an error into an HTTP status, as Rust lets only
the error's own crate do that. Build times before and after were not compared.
