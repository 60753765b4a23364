//! A few seeds for every test run. CI plays many more with the `cellsync-sim` binary.

use cellsync_sim::{Mix, simulate};

fn assert_keeps_every_promise(seed: u64) {
    if let Err(error) = simulate(seed, &Mix::default()).verdict {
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

/// Any change to the product may make a seed play otherwise, which doesn't show that its bug is gone.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the sync timed out")]
    fn a_sync_with_a_snapshot_that_is_not_restored_reports_the_fork() {
        assert_keeps_every_promise(802_784);
    }

    #[test]
    #[should_panic(expected = "the sync timed out")]
    fn so_does_another() {
        assert_keeps_every_promise(828_186);
    }

    #[test]
    #[should_panic(expected = "t1/k73 can't be None")]
    fn a_held_capture_is_found_after_several_faults_of_its_disk() {
        assert_keeps_every_promise(808_389);
    }

    #[test]
    #[should_panic(expected = "t0/o176 is back")]
    fn a_restore_from_beyond_the_retention_brings_no_ended_record_back() {
        assert_keeps_every_promise(810_238);
    }

    #[test]
    #[should_panic(expected = "a collection overtook it")]
    fn a_collection_of_the_log_fails_no_restore() {
        assert_keeps_every_promise(817_424);
    }

    #[test]
    #[should_panic(expected = "t1/k153 can't be Some")]
    fn an_old_disk_shows_no_held_capture_that_was_deleted() {
        assert_keeps_every_promise(820_876);
    }

    #[test]
    #[should_panic(expected = "t0/k305 can't be Some")]
    fn nor_does_it_show_a_shared_one_that_was_corrected() {
        assert_keeps_every_promise(826_475);
    }

    #[test]
    #[should_panic(expected = "folder is unsound")]
    fn a_folder_is_sound_once_an_outage_of_its_log_has_ended() {
        assert_keeps_every_promise(825_775);
    }
}
