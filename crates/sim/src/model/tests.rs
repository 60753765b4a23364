use super::*;

static NONE: BTreeSet<String> = BTreeSet::new();

fn hits(hits: &[(&str, Tag)]) -> BTreeMap<String, Tag> {
    hits.iter().map(|&(id, tag)| (id.to_owned(), tag)).collect()
}

fn admin(model: &mut Model, writes: &[(&str, Option<Tag>)]) -> Batch {
    let writes: Vec<_> = writes.iter().map(|&(id, tag)| (id.to_owned(), tag)).collect();
    model.admin_writes(&writes)
}

#[test]
fn a_write_with_no_answer_may_show_whole_from_one_version_on() {
    let unanswered = || {
        let mut model = Model::default();
        admin(&mut model, &[("a", Some(1)), ("b", Some(2))]);
        model.saw_all(None, 3, &hits(&[]), &NONE).unwrap();
        model
    };
    let both = hits(&[("a", 1), ("b", 2)]);
    assert!(unanswered().saw_all(None, 3, &both, &NONE).is_err());
    assert!(unanswered().saw_all(None, 4, &hits(&[("a", 1)]), &NONE).is_err());
    let mut model = unanswered();
    model.saw_all(None, 4, &both, &NONE).unwrap();
    assert!(model.saw_all(None, 5, &hits(&[]), &NONE).is_err());
}

#[test]
fn a_held_capture_shows_on_its_tablet_alone_until_its_delete() {
    let mut model = Model::new(Mode::Holds, 1);
    model.tablet_writes("t", "t/a", Some(1), Saved::Yes);
    let capture = hits(&[("t/a", 1)]);
    assert!(model.saw_all(Some("t"), 0, &hits(&[]), &NONE).is_err());
    assert!(model.saw_all(Some("u"), 0, &capture, &NONE).is_err());
    assert_eq!(model.missing_from_feed(), [("t/a".into(), 1)].into());
    model.saw_in_feed("t/a", 1).unwrap();
    assert!(model.saw_in_feed("t/a", 1).is_err());

    let delete = admin(&mut model, &[("t/a", None)]);
    model.answered(delete, 7).unwrap();
    model.saw_all(Some("t"), 6, &capture, &NONE).unwrap();
    assert!(model.saw_all(Some("t"), 7, &capture, &NONE).is_err());
    assert!(model.saw_some("t", 7, &capture, &NONE, &[].into()).is_err());
    assert!(model.covers(model.sent(), 6).is_err());
}

#[test]
fn an_unread_capture_hides_the_record_before_it_only_once_a_version_has_it() {
    let mut model = Model::default();
    let upsert = admin(&mut model, &[("t/a", Some(1)), ("t/b", Some(2))]);
    model.answered(upsert, 1).unwrap();
    model.tablet_writes("t", "t/a", Some(3), Saved::Yes);
    model.tablet_writes("t", "t/b", None, Saved::Yes);
    model.tablet_writes("t", "t/b", Some(4), Saved::Yes);
    let (older, unread) = (hits(&[("t/a", 1)]), [3, 4].into());
    model.saw_some("t", 1, &older, &NONE, &unread).unwrap();
    assert!(model.saw_some("t", 1, &older, &NONE, &[].into()).is_err());
    assert!(model.saw_some("t", 1, &hits(&[("t/b", 2)]), &NONE, &unread).is_err());

    model.drained("t");
    model.covers(model.sent(), 2).unwrap();
    assert!(model.saw_some("t", 2, &older, &NONE, &unread).is_err());
}
