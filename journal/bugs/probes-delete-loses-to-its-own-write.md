# A node failed to start on Ceph, as its probe's delete lost to a copy of its write

**How it showed.** CI's tests on Ceph failed once, with no log left. In 60 further runs on a busy machine one failed, and it was the first run after Ceph had started:
a node's start ended with `DeleteFailed`, code `UnknownError`, for an object under `probes/`. That CI met the same failure is likely, but not shown.

**Cause.** A slow write is sent twice, and the first answer counts. The probe then deletes its object, while the other copy may still be under way.
Ceph refuses a key of `DeleteObjects` that a write overtakes. It says so inside a reply of 200, so the S3 client doesn't repeat it. S3 documents such refusals of single keys too.

My first guess was two deletes that race, and a test of that passed without any fix. Plain requests to Ceph then showed which rival it takes:

| Beside a delete | Deletes refused, of 300 |
| --- | ---: |
| Other deletes | 0 |
| Creates with `If-None-Match` | 0 |
| Plain writes | 116 |

**Fix.** The store repeats a delete up to four times if a key of it was refused. CI now also ends with the last lines of each check that failed, so that they outlast a cut log.

One of 33 further starts of Ceph failed for another reason: `tools/ceph.sh` had drawn one port for two daemons. It now draws two different ones, below those that the kernel hands out.

**Test.** `a_delete_succeeds_though_a_copy_of_the_objects_write_is_under_way`, which fails on Ceph without the fix.

**Cost.** A delete that is refused for good fails 0.75 s later.
