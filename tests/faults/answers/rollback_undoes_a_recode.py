"""Release 0.5.0 imports a region with very weak directions. After the upgrade the office makes one
mistaken patch, and the operator runs `cellsync region r --recode`, which mends the recall. The
office then rolls its mistake back.

The rollback put all the coarse codes back. Tablets downloaded the region again, their recall fell
to what it was, and the status said nothing.

Right: recall@10 stays at least 0.95. With CONTROL=1 the mistake comes after the recoding.
"""

from bucket import staged
from coarse_codes import is_recoding_undone

staged(lambda rig, _: is_recoding_undone(rig, by_restore=False))
