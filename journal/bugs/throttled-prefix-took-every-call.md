# One throttled prefix took all of a node's calls of the store

**How it showed.** An independent test of the cloud at its limits found it in 0.5.0. A minute into 503s for `uploads/`, deletes and revocations failed in every region.

**Cause.** A call kept one of 128 turns through its pauses, and objects of uploads were written on after their uploaders had left.

**Fix.** The turns are [shared by prefix](../shared-queues.md), and an object's write ends with its last uploader.

**Test.** `queues` in `cellsync-field`, for uploads, logs and feeds, and `tests/faults/cloud/throttled_uploads_stop_polls_deletes_and_reads.py`.

**Cost.** One folder alone has 85 short calls under way, where it had 128, so feeds that read only one took 18% longer. Many kinds together may have up to 448 calls, and as many connections, where they had 192.
