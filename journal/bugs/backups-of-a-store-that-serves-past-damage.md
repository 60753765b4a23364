# A store that served past damage couldn't be backed up

**How it showed.** A developer's test, once nodes had learnt to read past a damaged edition, epoch or floor. `verify` didn't name a damaged floor, though an update refuses a damaged object and floors never expire. A copy that had taken a damaged edition or a gap along could not be updated. A restore asked for `--accept-loss` though no write was lost. A damaged edition hid all damage of the newest version from `verify`.

**Cause.** The tools still took each of those objects for indispensable, while the nodes' reader hid a damaged floor from them.

**Fix.** `verify` reads every floor, goes on past a damaged edition, and says which faults lose no write. A restore doesn't count those as a loss. A backup gets a sound floor in place of a damaged one. An update does without a slot that its last backup did without.

**Tests.** `crates/cloud/tests/node/storage/passed_over.rs`.

**Cost.** `verify` reads up to four tiny objects for each log and each day of the store's age. An update still refused a damaged slot that was new to it, until [a later fix](update-refused-a-harmed-edition.md).
