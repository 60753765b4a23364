//! A few seeds for every test run. CI plays many more with the `cellsync-sim` binary.

use cellsync_sim::{Mix, simulate};

#[test]
fn the_first_seeds_keep_every_promise() {
    for seed in 0..40 {
        if let Err(error) = simulate(seed, &Mix::default()).verdict {
            panic!("seed {seed}: {error:#}");
        }
    }
}

#[test]
fn a_seed_plays_the_same_way_twice() {
    for seed in 100..106 {
        let (first, second) = (simulate(seed, &Mix::default()), simulate(seed, &Mix::default()));
        assert_eq!((first.trace, first.tally), (second.trace, second.tally), "seed {seed}");
    }
}
