# A node with an empty cache begins a cloud on an empty mount point

**How it showed.** An independent test of the back office: a new container started while its store's volume wasn't mounted. It confirmed writes in silence, which vanished once the volume was back.

**Cause.** That start has the same arguments, cache and store as a cloud's very first.

**Fix.** None is possible without a word from the operator, which would break the first command of every set-up. The node now warns that it begins a new cloud. That is no fix, and the bug is open.

**Test.** `tests/faults/office/new_node_begins_a_cloud_on_an_empty_mount_point.py` is expected to fail.

**Cost.** None.
