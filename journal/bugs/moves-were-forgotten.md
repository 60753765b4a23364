# The cloud forgot moves that were under way

**Found by.** Independent tests of access and of upgrades.

**How it showed.** A second move, a new token or a poll of 0.2.0 cancelled `--drop-first`. A move from a, by a and b, to b was never noted. Either way
the tablet went on returning a region whose deletes it no longer got.

**Cause.** Each change of a device made its move anew, and took every region that it kept for one that the tablet holds.

**Fix.** Nodes of 0.3.0 replay the same log, so the meaning of an edit can't change. `Control::keeping_moves` logs the order again after each change
of the device, and has a first move await all its regions. The order lasts until the arrival, since a reply can be lost.
Telling a tablet to drop its old regions whenever it may not follow one was tried too, and undone: an independent test found that it emptied tablets in ordinary moves.

**Test.** `crates/field/tests/field/tablets/moves.rs`. Two tests in `crates/cloud/tests/node/any_order/moves.rs` asserted the bugs, and now assert
that both states end with the arrival.

**Cost.** An order to drop first can't be taken back. A
token keeps a region that is taken off its list until the tablet has polled the others, unless `--drop-first` is given.
