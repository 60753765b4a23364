//! Tests the checker itself: it must pass each history that some ordering explains, and name the
//! one promise that each doctored history breaks.

mod back_office;
mod queries;
mod script;

use std::time::Duration;

use cellsync_fleet::check::Promise::*;
use cellsync_fleet::data::{FIRST_QUERY, Vectors};
use cellsync_fleet::history::{Call, Failure, Filter, Hit, Party, Record};
use script::{A, B, IMPORTED, Script, imported, lost, record, status};

fn holding() -> Script {
    Script::new(false)
}

fn capture() -> Record {
    record("a/pole", 100)
}

#[test]
fn an_add_must_be_found_at_once_and_only_on_its_tablet() {
    let pole = capture();
    holding().add(A, &pole).finds(A, 1, &pole).misses(B, 1, &pole).is_honest();
    holding().add(A, &pole).misses(A, 1, &pole).concurrently().is_honest();
    holding().add(A, &pole).call(A, Call::Outage).misses(A, 1, &pole).breaks(SavedAdds);
    holding().add(A, &pole).finds(B, 1, &pole).breaks(WholeVersions);
    holding().finds(A, 1, &pole).add(A, &pole).breaks(WholeVersions);
}

#[test]
fn a_filter_must_pass_what_matches_and_nothing_else() {
    let pole = capture();
    holding().add(A, &pole).finds(A, 1, &pole).among_row(pole.row).is_honest();
    holding().add(A, &pole).answer(A, 1, pole.row, vec![]).among_row(7).is_honest();
    holding().add(A, &pole).answer(A, 1, pole.row, vec![]).among_row(pole.row).breaks(SavedAdds);
    holding().add(A, &pole).finds(A, 1, &pole).among_row(7).breaks(RightHits);
}

#[test]
fn a_shared_capture_must_be_in_every_version_known_to_follow_it() {
    let pole = capture();
    let shared = || {
        let mut script = Script::new(true);
        script
            .add(A, &pole)
            .call(A, Call::Status(status(1, IMPORTED + 1, 0)))
            .region(3, IMPORTED + 1);
        script
    };
    shared().misses(B, 2, &pole).finds(B, 3, &pole).is_honest();
    shared().finds(B, 2, &pole).is_honest();
    shared().finds(B, 1, &pole).breaks(WholeVersions);
    shared().misses(B, 3, &pole).breaks(WholeVersions);
}

#[test]
fn the_feed_must_have_each_confirmed_capture_once_and_unchanged() {
    let pole = capture();
    let right = holding().stored(&pole);
    let with_feed = |pending, page| {
        let mut script = holding();
        script.add(A, &pole).call(A, Call::Status(status(1, IMPORTED + 1, pending))).feed(page);
        script
    };
    with_feed(0, vec![right.clone()]).is_honest();
    with_feed(1, vec![]).is_honest();
    with_feed(0, vec![]).breaks(ExactlyOnce);
    with_feed(0, vec![right.clone(), right.clone()]).breaks(ExactlyOnce);
    with_feed(0, vec![right.clone()]).feed(vec![]).breaks(ExactlyOnce);
    let (mut rounded, mut relabelled) = (right.clone(), right.clone());
    rounded.vector ^= 1;
    relabelled.payload.clear();
    with_feed(0, vec![rounded]).breaks(ExactlyOnce);
    with_feed(0, vec![relabelled]).breaks(ExactlyOnce);
    holding().feed(vec![right]).breaks(ExactlyOnce);
}

#[test]
fn the_feed_must_keep_its_order() {
    let (pole, wire) = (capture(), record("b/wire", 101));
    let mut script = holding();
    let [first, second] = [&pole, &wire].map(|record| script.stored(record));
    script.add(A, &pole).add(B, &wire).feed(vec![first.clone(), second.clone()]).is_honest();
    script.feed(vec![second, first]).breaks(ExactlyOnce);
}

#[test]
fn an_answer_must_hold_all_of_its_version_and_nothing_newer() {
    let (new, old) = (record("new", 100), imported(3));
    let changed = || {
        let mut script = holding();
        script.change(&[&new], &["3"], Ok(2));
        script
    };
    changed().finds(A, 1, &old).misses(A, 1, &new).finds(A, 2, &new).misses(A, 2, &old).is_honest();
    changed().finds(A, 1, &new).breaks(WholeVersions);
    changed().misses(A, 1, &old).breaks(WholeVersions);
    changed().misses(A, 2, &new).breaks(WholeVersions);
    changed().finds(A, 2, &old).breaks(LastingDeletes);
    changed().call(A, Call::Sync(status(2, IMPORTED + 1, 0))).breaks(WholeVersions);
    changed().change(&[&record("new", 101)], &[], Ok(3)).finds(A, 3, &new).breaks(WholeVersions);
}

#[test]
fn a_deleted_capture_must_not_come_back() {
    let pole = capture();
    let uploaded = || {
        let mut script = holding();
        let stored = script.stored(&pole);
        script.add(A, &pole).feed(vec![stored]);
        script
    };
    let deleted_in_cloud = || {
        let mut script = uploaded();
        script.change(&[], &["a/pole"], Ok(2));
        script
    };
    deleted_in_cloud().finds(A, 1, &pole).misses(A, 2, &pole).is_honest();
    deleted_in_cloud().finds(A, 2, &pole).breaks(LastingDeletes);
    deleted_in_cloud().misses(A, 1, &pole).breaks(SavedAdds);

    let again = Record { payload: "1".into(), ..capture() };
    deleted_in_cloud().change(&[&again], &[], Ok(3)).finds(A, 3, &again).is_honest();

    let delete = |answer| Call::Delete { ids: vec!["a/pole".into()], answer };
    uploaded().call(A, delete(lost())).finds(A, 1, &pole).is_honest();
    uploaded().call(A, delete(Ok(()))).finds(A, 1, &pole).breaks(LastingDeletes);
}

#[test]
fn a_write_with_a_lost_answer_may_land_late_but_only_whole() {
    let (one, two) = (record("one", 100), record("two", 101));
    let unsure = |answer| {
        let mut script = holding();
        script.change(&[&one, &two], &[], answer).region(2, IMPORTED);
        script
    };
    unsure(lost()).misses(A, 2, &one).read("one", None).read("two", None).is_honest();
    unsure(lost()).read("one", None).read("two", Some(&two)).finds(A, 3, &one).is_honest();
    unsure(lost()).read("one", Some(&one)).read("two", None).breaks(DurableWrites);
    unsure(lost()).finds(A, 1, &one).breaks(WholeVersions);
    unsure(Err(Failure::Status(400, String::new()))).finds(A, 2, &one).breaks(RightHits);
}

#[test]
fn the_cloud_must_keep_what_it_confirmed() {
    let new = record("new", 100);
    holding().change(&[&new], &[], Ok(2)).read("new", Some(&new)).is_honest();
    holding().change(&[&new], &[], Ok(2)).read("new", None).concurrently().is_honest();
    holding().change(&[&new], &[], Ok(2)).read("new", None).breaks(DurableWrites);
    holding().change(&[], &["3"], Ok(2)).read("3", Some(&imported(3))).breaks(DurableWrites);
    holding().read("4", None).breaks(DurableWrites);
}

#[test]
fn versions_must_only_go_forward() {
    let says = |version| Call::Status(status(version, IMPORTED, 0));
    let at_two = || {
        let mut script = holding();
        script.change(&[], &["absent"], Ok(2));
        script
    };
    at_two().call(A, says(2)).call(B, says(1)).is_honest();
    at_two().call(A, says(2)).call(A, says(1)).concurrently().is_honest();
    at_two().call(A, says(2)).call(A, Call::Outage).call(A, says(1)).breaks(ForwardVersions);
    at_two().region(1, IMPORTED).breaks(ForwardVersions);
    at_two().change(&[&record("new", 100)], &[], Ok(2)).breaks(ForwardVersions);
    at_two().call(A, says(3)).region(2, IMPORTED).breaks(ForwardVersions);
    at_two().call(A, Call::Sync(status(1, IMPORTED, 0))).breaks(Convergence);
}

#[test]
fn a_search_may_fail_only_while_its_tablet_is_down() {
    let search = |answer| Call::Search {
        query: FIRST_QUERY,
        k: 10,
        filter: Filter::new(),
        due: Duration::ZERO,
        answer,
    };
    let (failed, refused) =
        (|| search(lost()), |code| search(Err(Failure::Status(code, "".into()))));
    for status in [429, 503] {
        holding().call(Party::Cloud, refused(status)).is_honest();
    }
    for status in [400, 404, 500] {
        holding().call(Party::Cloud, refused(status)).breaks(AlwaysSearches);
    }
    holding().call(A, Call::Outage).call(A, failed()).concurrently().is_honest();
    holding().call(Party::Cloud, failed()).is_honest();
    holding().call(A, Call::Outage).call(A, failed()).breaks(AlwaysSearches);
    holding().call(B, Call::Outage).call(A, failed()).concurrently().breaks(AlwaysSearches);
}

/// Answers 100 queries from the imported records and a capture, after doctoring the exact ranking.
fn searched(doctor: impl Fn(usize, &mut Vec<Hit>)) -> Script {
    let mut script = holding();
    script.add(A, &capture()).change(&[], &["0"], Ok(2));
    let records = Vec::from_iter((1..IMPORTED).map(imported).chain([capture()]));
    for (number, query) in (FIRST_QUERY..).take(100).enumerate() {
        let mut hits = script.rank(query, &Vec::from_iter(&records));
        doctor(number, &mut hits);
        hits.truncate(10);
        script.answer(A, 2, query, hits);
    }
    script
}

#[test]
fn recall_is_the_mean_against_exact_search() {
    let dropping_the_best_of = |spoilt| {
        searched(move |number, hits| {
            if number < spoilt {
                hits.remove(0);
            }
        })
    };
    dropping_the_best_of(0).is_honest();
    dropping_the_best_of(49).is_honest();
    dropping_the_best_of(51).breaks(Recall);
}

#[test]
fn easy_queries_do_not_make_up_for_a_kind_that_misses() {
    let (mut script, records) = (holding(), Vec::from_iter((0..IMPORTED).map(imported)));
    let kinds = script.vectors.kinds();
    for (kind, missed) in [(&kinds[0], 0), (&kinds[2], 0), (&kinds[1], 1)] {
        script.is_honest();
        for query in kind.rows().take(300) {
            let hits = script.rank(query, &Vec::from_iter(&records));
            script.answer(A, 1, query, hits[missed..missed + 10].to_vec());
        }
    }
    script.breaks(Recall);
}

#[test]
fn a_filtered_query_must_find_the_records_that_match() {
    let pole = capture();
    let filtered = |found: &[&Record]| {
        let mut script = holding();
        let hits = script.rank(FIRST_QUERY, found);
        script.add(A, &pole).answer(A, 1, FIRST_QUERY, hits).among_row(pole.row);
        script
    };
    filtered(&[&pole]).is_honest();
    filtered(&[]).breaks(RightHits);
}

#[test]
fn hits_must_be_rightly_scored_ordered_and_labelled() {
    let doctors: [fn(&mut Vec<Hit>); 6] = [
        |hits| hits[0].score += 0.1,
        |hits| hits.swap(0, 1),
        |hits| hits[1] = hits[0].clone(),
        |hits| hits[0].payload = "7".into(),
        |hits| hits[0].id.insert(0, '0'),
        |hits| hits.truncate(9),
    ];
    for doctor in doctors {
        searched(|number, hits| {
            if number == 0 {
                doctor(hits)
            }
        })
        .breaks(RightHits);
    }
}
