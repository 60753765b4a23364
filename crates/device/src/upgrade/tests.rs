//! Ledgers that no frozen folder has.

use std::collections::BTreeMap;
use std::time::Duration;

use cellsync_codec::Key;
use cellsync_protocol::v1::{Position, Receipt, Receipts};
use cellsync_protocol::v2::{self, Standing, StreamStatus, Timestamp};
use cellsync_protocol::{StreamId, seal};
use cellsync_sync::Findings;

use super::files::OldLog;
use super::ledger::{Ledger, Skip, State};
use crate::log::{Line, Segment, Stream};
use crate::table::{Staged, Table, WriteState};

const FIRST: Stream = Stream { id: StreamId([1; 12]), base: 0 };
const SECOND: Stream = Stream { id: StreamId([2; 12]), base: 4 };
const FLOOR: u64 = 1 << 50;

/// The first stream has four writes, and the second the rest.
fn add(number: u64, key: u64) -> Line {
    let (stream, location) = (if number <= 4 { FIRST } else { SECOND }, Default::default());
    Line {
        number,
        stream,
        time: number,
        dating: Default::default(),
        key: Key(key),
        content_hash: number,
        location,
        deleted_key: None,
    }
}

fn delete(number: u64, key: u64) -> Line {
    Line { deleted_key: Some(key.to_string()), ..add(number, key) }
}

fn ledger(states: &[(u64, Option<State>)], confirmed: u64) -> Ledger {
    let mut ledger = Ledger::default();
    (ledger.states, ledger.confirmed, ledger.offered) = (states.into(), confirmed, true);
    ledger
}

fn converted(ledger: Ledger, lines: impl IntoIterator<Item = Line>) -> Table {
    let old = OldLog {
        ledger,
        has_ledger: true,
        lines: lines.into_iter().map(|line| (line.number, line)).collect(),
        segments: [(Segment { first: 1, serial: 1 }, Some(1))].into(),
        has_unread_end: false,
        written_meanwhile: Some(BTreeMap::new()),
        damage: Vec::new(),
    };
    let mut table = Table::default();
    super::rows::entries("r", &old, false).into_iter().for_each(|entry| table.replay(entry));
    table.finish_replay();
    table
}

/// Surveys a cloud that has the two streams' writes up to these marks.
fn survey(table: &mut Table, marks: [u64; 2], highest_time: u64, former_regions: &[&str]) {
    let statuses = table.streams().into_iter().map(|stream| {
        let mark =
            [FIRST.id, SECOND.id].iter().position(|&id| id == stream.id).map_or(0, |at| marks[at]);
        (
            stream.id,
            StreamStatus {
                overruled: None,
                is_held: None,
                logged: std::iter::once(1..mark + 1).collect(),
                announced: mark,
            },
        )
    });
    let former_regions = former_regions.iter().map(|&name| name.into()).collect();
    let standing =
        Standing { regions: vec!["r".into()], former_regions, highest_time, ..Standing::default() };
    let findings = Findings { standing, statuses: statuses.collect(), ..Findings::default() };
    table.take_survey(&findings, Default::default(), Duration::from_secs(60));
}

/// The number and time of each write to `r` that is yet to be sent.
fn unsent(table: &Table) -> Vec<(u64, u64)> {
    let home = table.home("r");
    let unsent = [&home.adds, &home.deletes].into_iter().flat_map(|writes| {
        let unsent = writes.all().iter().filter(|slot| !writes.is_confirmed(slot.number));
        unsent.map(|slot| (slot.number, writes.time_of(slot)))
    });
    Vec::from_iter(BTreeMap::from_iter(unsent))
}

fn install(table: &mut Table, old: &[Receipt], receipts: &[v2::Receipt], restart: bool) {
    let of_format_1 = Some(seal(&Receipts(old.into())));
    let receipts = v2::Receipts { receipts: receipts.into(), of_format_1 };
    *table.home_mut("r").staged.edit() = Some(Staged { from: None, through: 9, receipts, restart });
    table.apply_staged("r");
}

#[test]
fn adds_that_an_open_dropped_are_sent_if_they_are_above_their_streams_mark() {
    for expired in [0, 5] {
        let mut ledger = ledger(&[(4, None), (1, Some(State::Live))], 5);
        ledger.ages.expired = expired;
        let mut table = converted(ledger, (1..=5).map(|n| add(n, n)));
        survey(&mut table, [2, 1], 0, &[]);
        assert_eq!(unsent(&table), [(3, 3), (4, 4)], "{expired} had expired");
    }
}

#[test]
fn adds_that_an_open_dropped_in_the_middle_of_a_stream_are_sent_under_new_ids() {
    let mut table =
        converted(ledger(&[(3, None), (2, Some(State::Live))], 5), (1..=5).map(|n| add(n, n)));
    survey(&mut table, [4, 1], 0, &[]);
    assert_eq!(unsent(&table), [(1, 1), (2, 2), (3, 3)]);
}

/// A table whose first three adds were forgotten over a week ago, as expired ones are too.
fn with_long_forgotten(lines: impl IntoIterator<Item = Line>) -> Table {
    let mut ledger = ledger(&[(3, None), (2, Some(State::Live))], 5);
    ledger.ages.expired = 5;
    let mut table = converted(ledger, lines);
    survey(&mut table, [4, 1], 0, &[]);
    table
}

/// Asks about two adds at a time, of a cloud that can prove these `missing`. Returns the questions.
fn ask_which_are_missing(table: &mut Table, missing: &[u64]) -> Vec<Vec<u64>> {
    let ask = || {
        let asked = Vec::from_iter(table.home("r").doubts(v2::Doubt::IsMissing).take(2));
        let answers = Vec::from_iter(asked.iter().map(|(it, name)| (*name, missing.contains(it))));
        table.home_mut("r").settle_doubts(v2::Doubt::IsMissing, &answers, Default::default());
        (!asked.is_empty()).then(|| asked.into_iter().map(|(number, _)| number).collect())
    };
    let questions = std::iter::from_fn(ask).collect();
    survey(table, [4, 1], 0, &[]);
    questions
}

#[test]
fn adds_that_an_open_dropped_in_the_middle_of_a_stream_long_ago_are_counted_for_verify() {
    let table = with_long_forgotten((1..=5).map(|n| add(n, n)));
    assert_eq!((unsent(&table), table.home("r").unproven_adds()), (vec![], 3));
}

#[test]
fn adds_that_an_open_dropped_long_ago_are_sent_if_the_log_proves_them_missing() {
    let mut table = with_long_forgotten((1..=5).map(|n| add(n, n)));
    // The one that had arrived goes with each request, as the evidence for those after it.
    assert_eq!(ask_which_are_missing(&mut table, &[2, 3]), [[1, 2], [1, 3]]);
    assert_eq!((unsent(&table), table.home("r").unproven_adds()), (vec![(2, 2), (3, 3)], 1));
    assert!(table.home("r").capture(Key(3)).is_some());
}

#[test]
fn an_add_that_was_dropped_long_ago_only_joins_the_feed_if_a_later_write_may_have_ended_it() {
    let mut replaced = with_long_forgotten([add(1, 1), add(2, 2), add(3, 5), add(4, 4), add(5, 5)]);
    ask_which_are_missing(&mut replaced, &[3]);
    assert_eq!(unsent(&replaced), [(3, 0)]);
    let mut before_a_gap = with_long_forgotten([1, 3, 4, 5].map(|n| add(n, n)));
    ask_which_are_missing(&mut before_a_gap, &[1]);
    assert_eq!(unsent(&before_a_gap), [(1, 0)]);
}

/// A known issue: see journal/bugs/open-adds-dropped-before-the-logs-start.md.
#[test]
#[should_panic(expected = "they are never sent")]
fn adds_that_an_open_dropped_are_sent_though_the_log_has_let_go_of_that_time() {
    let mut table = with_long_forgotten((1..=5).map(|n| add(n, n)));
    ask_which_are_missing(&mut table, &[]);
    assert_eq!(unsent(&table), [(1, 1), (2, 2), (3, 3)], "they are never sent");
}

/// The stream's mark is the same as if its uploads had stepped over them, so the cloud is asked.
#[test]
fn adds_that_had_arrived_unconfirmed_when_an_open_dropped_them_are_not_sent_again() {
    let mut table =
        converted(ledger(&[(3, None), (2, Some(State::Live))], 5), (1..=5).map(|n| add(n, n)));
    survey(&mut table, [4, 1], 0, &[]);
    let answers =
        Vec::from_iter(table.home("r").doubts(v2::Doubt::IsLogged).map(|(_, name)| (name, true)));
    assert_eq!(answers, [1, 2, 3].map(|number| (FIRST.write_id(number), true)));
    table.home_mut("r").settle_doubts(v2::Doubt::IsLogged, &answers, Default::default());
    survey(&mut table, [4, 1], 0, &[]);
    assert_eq!(unsent(&table), [], "they are sent twice");
}

#[test]
fn adds_that_were_confirmed_before_an_open_dropped_them_are_not_sent_again() {
    let mut ledger = ledger(&[(3, None), (2, Some(State::Live))], 5);
    ledger.ages.stamps = vec![(2, 10), (5, 30)];
    ledger.damage = vec![(20, "the capture log of region r has lost 3 writes".into())];
    let mut table = converted(ledger, (1..=5).map(|n| add(n, n)));
    survey(&mut table, [4, 1], 0, &[]);
    assert_eq!(unsent(&table), [(3, 3)]);
}

#[test]
fn a_dropped_add_only_joins_the_feed_if_a_write_that_may_have_deleted_it_is_gone() {
    let mut table =
        converted(ledger(&[(4, None), (1, Some(State::Live))], 5), [1, 2, 4, 5].map(|n| add(n, n)));
    survey(&mut table, [0, 1], 0, &[]);
    assert_eq!(unsent(&table), [(1, 0), (2, 0), (4, 4)]);
}

#[test]
fn writes_that_uploads_stepped_over_are_sent_and_undo_no_later_write() {
    let mut ledger = ledger(&[(7, Some(State::Live))], 7);
    ledger.is_of_0_2 = true;
    ledger.skipped = (1..=4).map(|number| (number, Skip::Damaged)).collect();
    let retry = Line { content_hash: 4, ..add(7, 4) };
    let lines = [add(1, 1), add(2, 2), delete(3, 3), add(4, 4), delete(5, 2), add(6, 3), retry];
    let mut table = converted(ledger, lines);
    survey(&mut table, [4, 3], 0, &[]);
    assert_eq!(unsent(&table), [(1, 1), (2, 0)]);
    let adds = &table.home("r").adds;
    let overtaken = Position { stream: FIRST.id, seq: 2 }.overtaken();
    assert_eq!(adds.write_id(&adds.all()[1]).stream, overtaken.stream);
}

#[test]
fn a_retry_of_an_add_that_was_absent_is_sent_only_if_the_cloud_lacks_that_add() {
    for (mark, expected) in [(4, &[][..]), (3, &[(5, 5)])] {
        let retry = Line { content_hash: 4, ..add(5, 4) };
        let lines = (1..=4).map(|n| add(n, n)).chain([retry]);
        let mut table = converted(ledger(&[(5, Some(State::Live))], 3), lines);
        survey(&mut table, [mark, 0], 0, &[]);
        assert_eq!((&unsent(&table)[..], table.home("r").live_upto(5).count), (expected, 4));
    }
}

#[test]
fn a_delete_that_is_unsent_at_the_upgrade_is_lifted_above_an_add_that_got_a_restores_floor() {
    let mut table =
        converted(ledger(&[(3, Some(State::Live))], 1), [add(1, 1), delete(2, 1), add(3, 1)]);
    survey(&mut table, [1, 0], FLOOR, &[]);
    assert_eq!(unsent(&table), [(2, FLOOR + 1), (3, FLOOR + 2)]);
}

#[test]
fn a_converted_write_that_a_restore_has_lost_passes_its_original_but_not_the_floor() {
    let mut table =
        converted(ledger(&[(3, Some(State::Live))], 3), [add(1, 1), delete(2, 1), add(3, 1)]);
    survey(&mut table, [3, 0], FLOOR, &[]);
    let standing = Standing { highest_time: FLOOR, time_floor: 2 * FLOOR, ..Standing::default() };
    let status = StreamStatus {
        overruled: None,
        is_held: None,
        logged: std::iter::once(1..2).collect(),
        announced: 1,
    };
    let findings = Findings { standing, statuses: vec![(FIRST.id, status)], ..Findings::default() };
    table.take_survey(&findings, Default::default(), Duration::from_secs(60));
    assert_eq!(unsent(&table), [(2, FLOOR + 2), (3, FLOOR + 3)]);
}

#[test]
fn a_converted_write_passes_the_back_offices_only_if_it_was_never_confirmed() {
    let cases = [(0, 0, [(1, 2), (2, 3)]), (FLOOR, 1, [(1, 1), (2, FLOOR + 1)])];
    for (time_floor, confirmed, expected) in cases {
        let ledger = ledger(&[(2, Some(State::Live))], confirmed);
        let mut table = converted(ledger, [add(1, 1), add(2, 2)]);
        let findings = Findings {
            standing: Standing { time_floor, ..Standing::default() },
            statuses: vec![(FIRST.id, StreamStatus::default())],
            is_floor_used: true,
            ..Findings::default()
        };
        table.take_survey(&findings, Default::default(), Duration::from_secs(60));
        assert_eq!(unsent(&table), expected);
    }
}

#[test]
fn only_a_delete_that_the_cloud_lacks_gets_a_twin_for_the_other_write_regions() {
    let mut table = converted(ledger(&[(2, Some(State::Live))], 0), [delete(1, 1), delete(2, 2)]);
    for _ in 0..2 {
        survey(&mut table, [1, 0], 0, &["s"]);
        assert_eq!([1, 2].map(|key| table.has_delete_of(Key(key))), [false, true]);
        table.show_confirmed();
        assert_eq!(table.pending(), 2);
    }
}

#[test]
fn a_held_add_of_format_1_is_ended_by_a_later_delete_and_by_no_earlier_one() {
    let state = |table: &Table| table.home("r").adds.all()[0].state;
    let logged = Receipt::Logged { upto: Position { stream: FIRST.id, seq: 1 }, shared: false };
    let touched = Receipt::Touched(Key(1));
    let deleted = [v2::Receipt::Winner {
        key: 1,
        timestamp: Timestamp::of_cloud(FLOOR),
        vector: None,
        is_promotion: false,
        check: None,
    }];
    // The add's own receipt comes only with the version after the earlier delete's.
    for confirmed in [0, 1] {
        let mut table = converted(ledger(&[(1, Some(State::Live))], confirmed), [add(1, 1)]);
        survey(&mut table, [1, 0], FLOOR, &[]);
        install(&mut table, &[touched], &deleted, false);
        assert!(confirmed == 0 || state(&table) == WriteState::Live);
        install(&mut table, &[logged], &[], false);
        assert_eq!(state(&table), WriteState::Live);
        install(&mut table, &[touched, logged], &deleted, true);
        assert_eq!(state(&table), WriteState::Live);
        install(&mut table, &[touched], &deleted, false);
        assert_eq!(state(&table), WriteState::EndedByCloud);
    }
}

#[test]
fn an_old_add_that_a_restore_has_lost_retires_by_receipts_of_format_2() {
    let mut table = converted(ledger(&[(1, Some(State::Live))], 1), [add(1, 1)]);
    survey(&mut table, [0, 0], 0, &[]);
    let timestamp = Timestamp::of_cloud(FLOOR);
    install(
        &mut table,
        &[],
        &[v2::Receipt::Winner {
            key: 1,
            timestamp,
            vector: None,
            is_promotion: false,
            check: None,
        }],
        true,
    );
    assert_eq!(table.home("r").adds.all()[0].state, WriteState::EndedByCloud);
}

#[test]
fn an_earlier_images_delete_does_not_end_a_held_add_that_was_logged_after_it() {
    for restart in [false, true] {
        let mut table = converted(ledger(&[(1, Some(State::Live))], 1), [add(1, 7)]);
        survey(&mut table, [1, 0], FLOOR, &[]);
        let logged = Receipt::Logged { upto: Position { stream: FIRST.id, seq: 1 }, shared: false };
        let timestamp = Timestamp::of_device(FLOOR, StreamId([9; 12]));
        let delete = v2::Receipt::Winner {
            key: 7,
            timestamp,
            vector: None,
            is_promotion: false,
            check: None,
        };
        install(&mut table, &[Receipt::Touched(Key(7)), logged], &[delete], restart);
        assert_eq!(table.heard.overruled_writes, 0);
        assert!(table.home("r").adds.is_live(1));
    }
}
