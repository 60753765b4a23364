//! What an older release gave up, as its ledger shows it.

use std::time::Duration;

use cellsync_protocol::{Inquiry, StreamId};

use super::*;
use crate::log::{Line, Location, Segment, Stream};

const FIRST: Stream = Stream { id: StreamId([1; 12]), base: 0 };
const SECOND: Stream = Stream { id: StreamId([2; 12]), base: 4 };

fn add(number: u64) -> Line {
    Line { number, key: Key(number), location: Location::default(), is_delete: false }
}

/// The table of a log with five adds, of which `lines` are left, and whose last is confirmed.
fn upgraded(ledger: Ledger, lines: Vec<Line>) -> WriteTable {
    upgraded_in_two_segments(ledger, lines, u64::MAX)
}

/// The same where the first segment ends before the write `split`.
fn upgraded_in_two_segments(mut ledger: Ledger, lines: Vec<Line>, split: u64) -> WriteTable {
    ledger.confirmed = 5;
    let segment = Segment { serial: 1, first: 1, size: 0, has_summary: false, fault: None };
    let mut contents = Contents::default();
    (contents.segments, contents.streams) = (vec![segment], vec![FIRST, SECOND]);
    let slots = lines.iter().map(|&line| line.into()).collect();
    let (mut table, _) = WriteTable::new(slots, &contents, ledger);
    let found = [1..split, split..u64::MAX].map(|span| {
        let lines = lines.iter().copied().filter(|line| span.contains(&line.number)).collect();
        Found { segment, span, streams: contents.streams.clone(), lines }
    });
    table.take_back(&Finds::new(found.into()), true);
    table
}

/// Gives each add of the first stream that the table asks about the answer for its number.
fn answer(table: &mut WriteTable, answer: impl Fn(u64) -> u64) {
    let adds = Vec::from_iter(table.to_inquire().filter_map(|slot| table.name(slot)));
    table.take_answers(&adds, &Vec::from_iter(adds.iter().map(|add| answer(add.seq))));
}

fn without_the_first_stream() -> Ledger {
    Ledger { states: vec![(4, None), (1, Some(WriteState::Live))], ..Ledger::default() }
}

fn to_log_again(table: &WriteTable) -> Vec<u64> {
    table.to_log_again().map(|slot| slot.number).collect()
}

#[test]
fn adds_that_an_open_dropped_are_logged_again_if_the_cloud_lacks_them() {
    let mut table = upgraded(without_the_first_stream(), (1..=5).map(add).collect());
    assert_eq!((table.pending(), to_log_again(&table)), (4, Vec::new()));
    assert_eq!(table.streams_to_ask(), [FIRST.id, SECOND.id]);
    table.take_marks(&[FIRST.id, SECOND.id], &[2, 1], 5);
    assert_eq!((table.pending(), to_log_again(&table)), (2, vec![3, 4]));
}

#[test]
fn adds_that_were_dropped_in_the_middle_of_a_stream_are_logged_again_unless_they_had_arrived() {
    let dropped = || {
        let kept = Some(WriteState::Live);
        let ledger = Ledger { states: vec![(3, None), (2, kept)], ..Ledger::default() };
        upgraded(ledger, (1..=5).map(add).collect())
    };
    for (in_region, expected) in [(0, vec![1, 2, 3]), (2, vec![3])] {
        let mut table = dropped();
        table.settle_written_off(|key| key == Key(in_region));
        table.take_marks(&[FIRST.id, SECOND.id], &[4, 1], 5);
        // As a cloud of an earlier release does.
        answer(&mut table, |_| 4);
        assert_eq!(to_log_again(&table), expected);
    }
}

#[test]
fn adds_that_were_confirmed_before_an_open_dropped_them_are_not_pending() {
    let mut earlier = WriteTable::default();
    earlier.edit_ledger().confirmed = 5;
    earlier.tick(0, Duration::ZERO, Duration::MAX / u32::MAX);
    earlier.report_damage("the capture log of region r has lost 3 writes".into());
    let states = vec![(3, None), (2, Some(WriteState::Live))];
    let mut table = upgraded(Ledger { states, ..earlier.ledger }, (1..=5).map(add).collect());
    table.settle_written_off(|_| false);
    assert_eq!((table.pending(), to_log_again(&table)), (0, Vec::new()));
}

#[test]
fn an_add_stays_forgotten_if_a_later_write_that_may_have_deleted_it_is_gone() {
    let mut table = upgraded(without_the_first_stream(), [1, 2, 4, 5].map(add).into());
    table.take_marks(&[FIRST.id, SECOND.id], &[0, 1], 5);
    assert_eq!(to_log_again(&table), [4]);
}

#[test]
fn an_add_that_an_upload_skipped_is_logged_again_once_it_has_been_read() {
    let states = vec![(4, Some(WriteState::Shared)), (1, Some(WriteState::Live))];
    let ledger = Ledger { states, skipped: [(3, Skip::Damaged)].into(), ..Ledger::default() };
    let mut table = upgraded(ledger, (1..=5).map(add).collect());
    assert_eq!((table.to_retry(Retry::Awaited), to_log_again(&table)), (vec![3], Vec::new()));
    table.note_readable(3);
    assert_eq!(to_log_again(&table), [3]);
}

/// The table a long time after an older release dropped the first `count` writes.
fn long_after_dropping(count: u64) -> WriteTable {
    let states = vec![(count, None), (5 - count, Some(WriteState::Live))];
    let mut ledger = Ledger { states, offered: true, ..Ledger::default() };
    ledger.ages.expired = 5;
    let mut table = upgraded(ledger, (1..=5).map(add).collect());
    table.settle_written_off(|_| false);
    table.forget(false, &BTreeMap::new());
    table
}

#[test]
fn adds_that_were_dropped_before_the_retention_are_logged_again_only_if_the_cloud_lacks_them() {
    for mark in 0..=4 {
        let mut table = long_after_dropping(4);
        assert_eq!((table.pending(), table.to_seek(Retry::All)), (0, Vec::new()));
        table.take_marks(&table.streams_to_ask(), &[mark, 1], 5);
        table.forget(false, &BTreeMap::new());
        assert_eq!(to_log_again(&table), Vec::from_iter(mark + 1..=4));
        assert_eq!(table.after(0).len() as u64, 5 - mark);
    }
}

#[test]
fn adds_that_were_dropped_in_the_middle_of_a_stream_before_the_retention_are_logged_again() {
    // With its fourth write trimmed, the log can't show that the others weren't deleted.
    for (lines, forgotten) in [(&[1, 2, 3, 4, 5][..], 3), (&[1, 2, 3, 5], 4)] {
        let states = vec![(forgotten, None), (5 - forgotten, Some(WriteState::Live))];
        let mut ledger = Ledger { states, offered: true, ..Ledger::default() };
        ledger.ages.expired = 5;
        let mut table =
            upgraded_in_two_segments(ledger, lines.iter().copied().map(add).collect(), 4);
        table.take_marks(&[FIRST.id, SECOND.id], &[4, 1], 5);
        answer(&mut table, |_| 4);
        table.forget(false, &BTreeMap::new());
        assert_eq!(
            (table.pending(), table.unsent().count(), to_log_again(&table)),
            (0, 0, Vec::new())
        );

        // The cloud is upgraded, and the app starts again.
        table.is_unanswered = false;
        answer(&mut table, |number| if number == 1 { Inquiry::KNOWN } else { Inquiry::UNKNOWN });
        assert_eq!(to_log_again(&table), [2, 3]);
    }
}

/// The table a long time after an older release dropped a closed segment, with and without the write after it.
fn long_after_dropping_a_segment() -> [WriteTable; 2] {
    [(&[1, 2, 3, 4, 5][..], 3), (&[1, 2, 3, 5], 4)].map(|(lines, forgotten)| {
        let states = vec![(forgotten, None), (5 - forgotten, Some(WriteState::Live))];
        let mut ledger = Ledger { states, offered: true, ..Ledger::default() };
        ledger.ages.expired = 5;
        upgraded_in_two_segments(ledger, lines.iter().copied().map(add).collect(), 4)
    })
}

#[test]
fn adds_of_a_dropped_segment_are_exported_until_the_cloud_says_that_it_has_them() {
    for mut table in long_after_dropping_a_segment() {
        let exported = |table: &WriteTable| {
            table.within(0..4).iter().filter(|slot| !table.seems_expired(slot)).count()
        };
        assert_eq!(exported(&table), 3);
        table.take_marks(&[FIRST.id, SECOND.id], &[4, 1], 5);
        answer(&mut table, |_| Inquiry::KNOWN);
        assert_eq!(exported(&table), 0);
    }
}

#[test]
#[should_panic(expected = "they are sent twice")]
fn expired_adds_in_a_segment_that_was_yet_to_be_removed_are_not_sent_if_the_cloud_may_have_erased_them()
 {
    for mut table in long_after_dropping_a_segment() {
        table.take_marks(&[FIRST.id, SECOND.id], &[4, 1], 5);
        answer(&mut table, |_| Inquiry::UNKNOWN);
        table.forget(false, &BTreeMap::new());
        let left = (table.pending(), table.unsent().count(), table.within(0..4).len());
        assert_eq!(left, (0, 0, 0), "they are sent twice");
    }
}

#[test]
fn expired_adds_that_an_upgrade_has_taken_back_are_not_searched_under_a_higher_limit() {
    let states = vec![(4, None), (1, Some(WriteState::Live))];
    let mut ledger = Ledger { states, offered: true, ..Ledger::default() };
    ledger.ages.expired = 5;
    let mut table = upgraded(ledger, (1..=5).map(add).collect());
    assert!(table.within(0..5).iter().all(|slot| table.seems_expired(slot)));
    table.take_marks(&[FIRST.id, SECOND.id], &[4, 1], 5);
    table.evict(5, 0);
    table.edit_ledger().evicted_under = Some(0);
    assert_eq!(table.revive_below(10, |_| false), [5]);
}

#[test]
#[should_panic(expected = "they pass for expired")]
fn so_are_those_that_were_dropped_from_only_a_part_of_a_segment() {
    let mut table = long_after_dropping(3);
    table.take_marks(&[FIRST.id, SECOND.id], &[4, 1], 5);
    answer(&mut table, |_| Inquiry::UNKNOWN);
    assert_eq!(to_log_again(&table), [1, 2, 3], "they pass for expired");
}

#[test]
fn an_add_that_was_confirmed_just_before_an_open_dropped_it_is_not_logged_again() {
    let (mut earlier, week) = (WriteTable::default(), Duration::from_secs(7 * 24 * 3600));
    earlier.edit_ledger().confirmed = 3;
    earlier.tick(0, Duration::ZERO, week);
    earlier.report_damage("the capture log of region r has lost 3 writes".into());
    earlier.edit_ledger().confirmed = 5;
    earlier.tick(0, Duration::from_secs(60), week);
    let states = vec![(3, None), (2, Some(WriteState::Live))];
    let mut table = upgraded(Ledger { states, ..earlier.ledger }, (1..=5).map(add).collect());
    table.settle_written_off(|_| false);
    table.take_marks(&[FIRST.id, SECOND.id], &[4, 1], 5);
    answer(&mut table, |_| Inquiry::KNOWN);
    assert!(to_log_again(&table).is_empty(), "it is sent twice");
    assert_eq!(table.pending(), 0);
}

#[test]
#[should_panic(expected = "it is sent twice")]
fn nor_is_one_that_the_cloud_has_held_and_erased() {
    let mut table = upgraded(without_the_first_stream(), (1..=5).map(add).collect());
    table.written_off = Vec::from_iter(1..=4);
    table.settle_written_off(|_| false);
    table.take_marks(&[FIRST.id, SECOND.id], &[4, 1], 5);
    answer(&mut table, |_| Inquiry::UNKNOWN);
    assert!(to_log_again(&table).is_empty(), "it is sent twice");
}

#[test]
fn giving_up_absent_adds_voids_the_list_of_forgotten_keys() {
    let states = vec![(4, Some(WriteState::Shared)), (1, Some(WriteState::Live))];
    let ledger = Ledger { states, is_current: true, forgotten_bytes: Some(0), ..Ledger::default() };
    let mut table = upgraded(ledger, vec![add(5)]);
    assert_eq!(table.ledger_to_save().forgotten_bytes, Some(0));
    table.expire_confirmed();
    table.forget(false, &BTreeMap::new());
    assert!(!table.has_absent(&(1..5)));
    assert_eq!(table.ledger_to_save().forgotten_bytes, None);
}
