# Eight simulator seeds fail at release 0.2.0

This is still open.

**How it showed.** The simulator played 30,000 new seeds on the release's code, and eight failed. [Testing](../docs/testing.md#known-gaps) says what each shows. The three seeds that c35b7ec failed pass.

**Cause.** None is traced, and no fix was tried: they came after the last fix, with no time left to check another. Two look like the [old disk's known bugs](disk-from-before-a-step-over.md), and 825775 is the new report of a missing log.

An earlier build had failed none of 15,000 other seeds. Three of the model's allowances have been narrowed since, but some of these may well be regressions from the last fixes.

**Tests.** The module `known_issues` in `crates/sim/tests/seeds.rs`. Each seed gives the same trace with AVX-512 and under an emulated AVX2 processor.
