use std::time::Duration;

use cellsync_fleet::check::Promise::*;
use cellsync_fleet::history::{Call, Counted, Failure, Found, PageRequest, Party, Record};
use serde_json::json;

use crate::script::{A, IMPORTED, Script, imported};

fn frame(row: u64) -> Record {
    Record { id: format!("f{row}"), row, payload: json!({"asset": 7, "row": row}).to_string() }
}

/// Version 2 has two frames of one asset, and version 3 has lost the second.
fn with_frames() -> Script {
    let mut script = Script::new(false);
    script.change(&[&frame(100), &frame(101)], &[], Ok(2)).change(&[], &["f101"], Ok(3));
    script
}

/// A tablet's page of the records like `liked`, by asset.
fn page(version: u64, liked: &Record, earlier: &[&Record], hits: &[&Record]) -> Script {
    let mut script = with_frames();
    let (earlier, hits) = (script.rank(liked.row, earlier), script.rank(liked.row, hits));
    let request =
        PageRequest { like: liked.id.clone(), note_of: None, group_by: Some("asset"), earlier };
    let found = Found { hits, version: Some(version), complete: true, took: Duration::ZERO };
    script.call(A, Call::Page { request, answer: Ok(found) });
    script
}

#[test]
fn a_page_must_repeat_no_hit_and_no_group() {
    let (liked, other) = (imported(1), imported(2));
    page(2, &liked, &[&frame(100)], &[&other]).is_honest();
    page(2, &liked, &[&other], &[&other]).breaks(RightHits);
    page(2, &liked, &[&frame(100)], &[&frame(101)]).breaks(RightHits);
    page(2, &liked, &[], &[&frame(100), &frame(101)]).breaks(RightHits);
    page(3, &liked, &[], &[&frame(101)]).breaks(LastingDeletes);
}

#[test]
fn like_must_take_a_live_record_and_leave_it_out() {
    page(2, &frame(101), &[], &[&frame(100)]).is_honest();
    page(2, &frame(101), &[], &[&frame(101)]).breaks(RightHits);
    page(3, &frame(101), &[], &[&frame(100)]).breaks(LastingDeletes);
    let denies = |id: &str| Call::Page {
        request: PageRequest { like: id.into(), note_of: None, group_by: None, earlier: vec![] },
        answer: Err(Failure::Status(404, String::new())),
    };
    with_frames().call(Party::Cloud, denies("f101")).is_honest();
    with_frames().call(Party::Cloud, denies("f100")).breaks(WholeVersions);
}

#[test]
fn text_must_find_the_record_that_has_it_first() {
    let searching_for = |mut script: Script, record: Record| {
        if let Call::Page { request, .. } = &mut script.history.events.last_mut().unwrap().call {
            request.note_of = Some(record);
        }
        script
    };
    searching_for(page(2, &imported(1), &[], &[&frame(101)]), frame(101)).is_honest();
    searching_for(page(3, &imported(1), &[], &[&frame(100)]), frame(101)).is_honest();
    searching_for(page(2, &imported(1), &[], &[&frame(100)]), frame(101)).breaks(RightHits);
}

#[test]
fn a_count_and_its_groups_must_be_those_of_its_version() {
    let count = |version, frames, of_asset: &[u64]| {
        let groups = of_asset.iter().map(|&count| (json!(7), count)).collect();
        let counted = Counted { count: IMPORTED + frames, groups, version: Some(version) };
        Call::Count { by: "asset", answer: Ok(counted) }
    };
    with_frames().call(A, count(2, 2, &[2])).call(A, count(3, 1, &[1])).is_honest();
    for wrong in [count(3, 2, &[1]), count(3, 1, &[2]), count(3, 1, &[])] {
        with_frames().call(A, wrong).breaks(WholeVersions);
    }
}
