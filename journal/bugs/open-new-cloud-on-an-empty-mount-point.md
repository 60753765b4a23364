# A node with an empty cache begins a cloud on an empty mount point

**How it showed.** An independent test of the back office: a new container started while its store's volume wasn't mounted. It confirmed writes, which were out of sight once the volume was back.

**Cause.** That start has the same arguments, cache and store as a cloud's very first.

**Why no fix is possible** while `cellsync cloud --store DIR --listen ADDR --cache DIR` begins a cloud, as every release's manual says that it does. The script itself starts that node twice with no cache, no store and no folder above the store,
and with the same arguments and environment. Each time the first request is an upsert. The first must be confirmed, and the second must not be. No program can do both.

| Considered | Why it fails |
| --- | --- |
| A command or an option that begins a cloud | It breaks every existing set-up's first start, and one that is left in a container's arguments changes nothing. |
| Refusing a store whose parent is missing, or that is no mount point | The script's first start is such a store, and so are many real ones. |
| A note in the home folder, or asking other nodes | A new container has no such note, and nodes find each other through the store. |

A node that keeps its cache does refuse, and any other warns. The writes are not destroyed: they stay in the folder that the volume covers.

**Test.** `tests/faults/office/new_node_begins_a_cloud_on_an_empty_mount_point.py` is expected to fail.

**An independent reader** tried to refute this, and couldn't.
