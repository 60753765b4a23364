# A restore beside a running node deleted a new capture

**How it showed.** A tablet captured a deleted key anew between two of the restore's batches of deletes. The capture was then on neither the
tablet nor the cloud. The manual had a warning.

**Cause.** The restore looked once at what tablets had sent, and logged its deletes later. In a region that holds captures it spared none at all.

**Fix.** Each commit is decided against one head, and counts only if it wins the very next slot. A new held capture keeps a lost delete from
ending it, while the old record still goes.

**Test.** `a_new_capture_under_a_deleted_key_survives_a_restore_beside_a_running_node`.

**Cost.** Beside very busy nodes a commit can lose 32 times. The command then says to stop them, and goes on from there when it is run again.
