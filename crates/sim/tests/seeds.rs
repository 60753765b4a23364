//! A few seeds for every test run. CI plays many more with the `cellsync-sim` binary.

use cellsync_sim::simulate;

#[test]
fn the_first_seeds_and_some_that_found_bugs_keep_every_promise() {
    for seed in (0..24).chain([11_432, 42_375, 47_666]) {
        if let Err(error) = simulate(seed).verdict {
            panic!("seed {seed}: {error:#}");
        }
    }
}

#[test]
fn a_seed_plays_the_same_way_twice() {
    for seed in 100..106 {
        let (first, second) = (simulate(seed), simulate(seed));
        assert_eq!((first.trace, first.tally), (second.trace, second.tally), "seed {seed}");
    }
}
