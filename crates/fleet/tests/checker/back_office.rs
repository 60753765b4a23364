//! Promotions, patches and rollbacks.

use cellsync_fleet::check::Promise::*;
use cellsync_fleet::history::{Call, Failure, Record};

use crate::script::{A, B, IMPORTED, Script, imported, lost, record, status};
use crate::{capture, holding};

fn uploaded(shares: bool) -> Script {
    let mut script = Script::new(shares);
    script.add(A, &capture()).call(A, Call::Status(status(1, IMPORTED + 1, 0)));
    script
}

fn delete(script: &mut Script) -> &mut Script {
    script.call(A, Call::Delete { ids: vec![capture().id], answer: Ok(()) })
}

#[test]
fn a_promotion_makes_a_record_of_a_live_capture_alone() {
    let (pole, drained) = (capture(), || Call::Status(status(1, IMPORTED, 0)));
    let promoted = || {
        let mut script = uploaded(false);
        script.promote(&pole, Ok((2, true)));
        script
    };
    promoted()
        .misses(B, 1, &pole)
        .finds(B, 2, &pole)
        .finds(A, 1, &pole)
        .finds(A, 2, &pole)
        .is_honest();
    promoted().misses(B, 2, &pole).breaks(WholeVersions);
    promoted().misses(A, 2, &pole).breaks(WholeVersions);
    promoted().promote(&pole, Ok((3, true))).breaks(LastingDeletes);
    uploaded(false).promote(&pole, Ok((2, false))).breaks(DurableWrites);
    delete(&mut uploaded(false)).promote(&pole, Ok((2, true))).is_honest();
    delete(&mut uploaded(false)).call(A, drained()).promote(&pole, Ok((2, false))).is_honest();
    delete(&mut uploaded(false))
        .call(A, drained())
        .promote(&pole, Ok((2, true)))
        .breaks(LastingDeletes);
}

#[test]
fn a_rollback_lets_a_promoted_capture_be_promoted_again_and_a_deleted_one_too() {
    let pole = capture();
    let undone = || {
        let mut script = uploaded(false);
        script.promote(&pole, Ok((2, true))).roll_back(1, 3);
        script
    };
    undone().promote(&pole, Ok((4, true))).misses(B, 3, &pole).finds(B, 4, &pole).is_honest();
    undone().promote(&pole, Ok((4, false))).breaks(DurableWrites);
    undone().roll_back(2, 4).promote(&pole, Ok((5, true))).breaks(LastingDeletes);
    uploaded(false)
        .change(&[], &[&pole.id], Ok(2))
        .roll_back(1, 3)
        .promote(&pole, Ok((4, false)))
        .breaks(DurableWrites);
}

#[test]
fn a_promotion_with_a_lost_answer_cannot_outlast_a_delete() {
    let pole = capture();
    uploaded(false).promote(&pole, lost()).finds(B, 2, &pole).is_honest();
    uploaded(false)
        .change(&[], &[&pole.id], Ok(2))
        .promote(&pole, lost())
        .finds(B, 3, &pole)
        .breaks(LastingDeletes);
}

#[test]
fn a_patch_changes_the_payload_of_a_record_that_exists() {
    let (old, absent) = (imported(3), || Err(Failure::Status(404, String::new())));
    let new = Record { payload: "1".into(), ..old.clone() };
    holding().patch(&new, Ok(2)).finds(A, 1, &old).finds(A, 2, &new).is_honest();
    holding().patch(&new, Ok(2)).read("3", Some(&old)).breaks(DurableWrites);
    holding().patch(&new, absent()).breaks(DurableWrites);
    holding().change(&[], &["3"], Ok(2)).patch(&new, absent()).is_honest();
    holding().change(&[], &["3"], Ok(2)).patch(&new, Ok(3)).breaks(LastingDeletes);
    let overtaken = || {
        let mut script = holding();
        script.change(&[], &["3"], Ok(2)).patch(&new, Ok(3)).concurrently();
        script
    };
    overtaken().read("3", None).is_honest();
    overtaken().read("3", Some(&new)).breaks(DurableWrites);
}

#[test]
fn a_patch_with_a_lost_answer_cannot_outlast_its_record() {
    let new = Record { payload: "1".into(), ..imported(3) };
    holding().patch(&new, lost()).finds(A, 2, &new).is_honest();
    holding().patch(&new, lost()).change(&[], &["3"], Ok(3)).finds(A, 2, &new).is_honest();
    holding()
        .patch(&new, lost())
        .change(&[], &["3"], Ok(3))
        .finds(A, 3, &new)
        .breaks(WholeVersions);
    holding()
        .change(&[], &["3"], Ok(2))
        .patch(&new, lost())
        .read("3", Some(&new))
        .breaks(DurableWrites);
}

#[test]
fn a_rollback_undoes_the_back_offices_writes_from_its_own_version_on() {
    let (new, old) = (record("new", 100), imported(3));
    let undone = || {
        let mut script = holding();
        script.change(&[&new], &["3"], Ok(2)).roll_back(1, 3);
        script
    };
    undone().finds(A, 2, &new).misses(A, 2, &old).finds(A, 3, &old).misses(A, 3, &new).is_honest();
    undone().finds(A, 2, &old).breaks(LastingDeletes);
    undone().finds(A, 3, &new).breaks(WholeVersions);
    undone().misses(A, 3, &old).breaks(WholeVersions);
    undone().read("3", None).breaks(DurableWrites);
    undone().roll_back(2, 4).finds(A, 4, &new).misses(A, 4, &old).is_honest();
    undone().roll_back(2, 4).finds(A, 4, &old).breaks(LastingDeletes);
}

#[test]
fn a_rollback_leaves_the_tablets_writes_and_revives_a_held_capture() {
    let pole = capture();
    let ended = |shares| {
        let mut script = uploaded(shares);
        script.change(&[], &[&pole.id], Ok(3)).roll_back(1, 4);
        script
    };
    ended(true).finds(B, 4, &pole).is_honest();
    ended(true).misses(B, 4, &pole).breaks(WholeVersions);
    ended(false).misses(A, 3, &pole).finds(A, 4, &pole).is_honest();
    ended(false).misses(A, 4, &pole).breaks(SavedAdds);
    ended(false).finds(A, 3, &pole).breaks(LastingDeletes);
}
