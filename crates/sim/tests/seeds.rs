//! A few seeds for every test run. CI plays many more with the `cellsync-sim` binary.

use cellsync_sim::{Mix, open_seeds, simulate};

fn assert_keeps_every_promise(seed: u64) {
    let verdict = simulate(seed, &Mix::default()).verdict;
    if let Err(error) = open_seeds::judge(verdict, open_seeds::expected_failure(seed)) {
        panic!("seed {seed}: {error:#}");
    }
}

#[test]
fn the_first_seeds_keep_every_promise() {
    (0..40).for_each(assert_keeps_every_promise);
}

#[test]
fn a_seed_plays_the_same_way_twice() {
    for seed in 100..106 {
        let (first, second) = (simulate(seed, &Mix::default()), simulate(seed, &Mix::default()));
        assert_eq!((first.trace, first.tally), (second.trace, second.tally), "seed {seed}");
    }
}

// Known issues, traced in journal/bugs/open-seeds.md. An unrelated change can make a seed play
// differently, so a pass here doesn't show a fix.

#[test]
fn a_running_node_keeps_the_captures_that_a_restore_carries_over() {
    assert_keeps_every_promise(4_104_954);
}

#[test]
fn a_restore_does_not_revive_the_held_captures_of_a_deleted_region() {
    [4_109_558, 7_310_223].into_iter().for_each(assert_keeps_every_promise);
}

/// This one once failed.
#[test]
fn a_newer_backups_add_is_lifted_after_an_older_backup_has_synced() {
    assert_keeps_every_promise(4_109_842);
}

#[test]
fn an_open_that_meets_a_harmless_bad_sector_answers_whole_at_once() {
    [143, 266].into_iter().for_each(assert_keeps_every_promise);
}
