# Tablets refused the tokens of a backup from before the first write

**How it showed.** An independent tester of the operator's tools took a backup of a cloud that had no record or tablet yet, and restored it with `--accept-loss`. A tablet that was enrolled again refused its token, as one "for another collection".

**Cause.** The first write drew the collection's id at random, so the backup drew another. Writing the test showed two siblings. If such a backup took a write before `restore --lost-store`, the lost store "belonged to another cloud". And a new region starts at the version of some other region, so in a backup with none it started at 1, below what tablets held.

**Fix.** The id is a hash of the collection's settings and of the oldest control slot, which has a nonce and which every backup has. A restore that finds no region stores its version in `control/restored-version`, and a backup copies that.
Letting a tablet take a token with any id would have removed its only guard against the wrong cloud. The salt would not do as the seed, as a backup lacks it.

**Tests.** The first three of `restore/beginnings.rs`. Each failed before.

**Cost.** Three small reads before the first write, and one when the first region is made. Two clouds that start from copies of one empty store and get the same settings now share an id, as copies of any other store do.

**A backup from over 30 days before that write** still drew another id, as reading the code showed: the live cloud had collected its oldest control slot by then. The control log is now kept whole until the collection is fixed. It has only keys and settings until then.
`so_does_one_from_longer_before_it_than_the_logs_retention` failed before.

**It stays open if the first write went to an earlier release,** which drew the id at random. Without the lost store, the id is then only in the tablets and their old tokens, and the restored cloud can check neither. A tablet that took a token with another id
would take one of any other cloud, as the two have the same bytes. Restore a later backup, or rescue each tablet's captures with `export --device`. `so_does_one_from_before_a_first_write_that_an_earlier_release_took` is expected to fail.
