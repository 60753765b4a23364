# The checker of files excused a missing file during a power loss

**Found by** its own doctor, which exited with 2.

**Cause.** The doctor turned a read of a stored file into a 404. That read overlapped the nodes' power loss, during which the checker took any status. The product had done nothing wrong.

**Fix.** The check is stricter: a node whose disk is away may give any error but 404. The doctor also falsifies a read from after the last list, as one whose list had failed halfway proves nothing.

**Test.** The doctor of `tests/faultcheck/check_files.py`, which missed that case in a record and finds it in the same record now.
