# A node with an empty cache began a cloud on an empty mount point

**How it showed.** An independent test of the back office: a new container started while its store's volume wasn't mounted. It confirmed writes, which were out of sight once the volume was back.

**Cause.** That start has the same arguments, cache and store as a cloud's very first.

**Fix.** A node that listens beyond loopback begins a cloud only if it is given `--new-cloud`. The flag does nothing on a store that has a cloud, and a node whose cache has served the store refuses in spite of it.

| Considered | Why it fails |
| --- | --- |
| Refusing a store whose parent is missing, or that is no mount point | Many real first starts are on such a store. |
| A note in the home folder, or asking other nodes | A new container has no such note, and nodes find each other through the store. |
| Refusing the flag on a store that has a cloud, so that it can't be left in | A first start that is killed could not be repeated as it was. |

**A wrong guess.** This was called impossible, since a first start and a missing mount look the same. They do only while the operator has no way to say which it is.

**Test.** `tests/faults/office/new_node_begins_a_cloud_on_an_empty_mount_point.py`.

**Cost.** A new cloud's first start needs the flag. A node on loopback, or one that keeps the flag, still began a cloud with only a warning.

## The flag was not enough

**How it showed.** An independent test of the open leads restarted a node on loopback, as behind a proxy on its own machine, with an empty cache and no volume. It began a cloud, and confirmed writes that were gone once the volume was back.

**Cause.** Loopback counted as consent, and a flag can be left in a service file.

**Fix.** Both are gone. `cellsync init` begins a cloud and exits, so no restart repeats it. It refuses a store that has a control log or a region's log, so it can't cover up a lost control log.
A node doesn't make the folder of a store that was named. Only `cellsync cluster`, and a node on loopback with no `--store`, begin a cloud by themselves, and not once their cache has served one.
At first any node with no `--store` did. An independent test of that change showed that the image, whose store is the default one, then began a cloud where 0.5.0 had refused.

**Tests.** `tests/faults/repairs/node_on_loopback_begins_a_cloud_on_a_mount_point.py`, and `only_init_begins_a_cloud_in_a_store_that_was_named`.

**Cost.** One more command for each new cloud, and `--new-cloud` is now an error.
