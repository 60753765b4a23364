"""Release 0.5.0 imports a region with very weak directions. After the upgrade the operator makes a
backup, and runs `cellsync region r --recode`, which mends the recall. The backup is then restored,
with the lost store at hand.

The request was in no log, so the restore silently brought the coarse codes back.

Right: recall@10 stays at least 0.95. With CONTROL=1 the backup comes after the recoding.
"""

from bucket import staged
from coarse_codes import is_recoding_undone

staged(lambda rig, _: is_recoding_undone(rig, by_restore=True))
