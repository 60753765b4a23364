//! The deleted keys that a device without room is told.

use std::collections::BTreeSet;

use cellsync_codec::Key;
use cellsync_protocol::{DeletesPage, Digest, Held, PageKeys, Resource, open};

use super::scenarios::{small, started};
use super::*;

async fn page(world: &World, node: &Publisher, since: Held) -> Result<PageKeys> {
    let head = world.publish(node).await.version;
    let resource = Resource::Deletes { since, head, start: Key(0) };
    let page = node.region(REGION).resource("ada", &resource).await?;
    Ok(open::<DeletesPage>(&page).unwrap().keys)
}

fn keys(numbers: impl Iterator<Item = u32>) -> Vec<Key> {
    Vec::from_iter(BTreeSet::from_iter(numbers.map(|it| Key::of(&it.to_string()))))
}

#[tokio::test(start_paused = true)]
async fn deleted_keys_are_listed_through_merges_and_epochs_and_the_rest_once_a_version_is_gone() {
    let (mut world, node, tablet) = started(small(), 1000).await;
    let since = tablet.poll().holds.unwrap();
    for round in 1..=12 {
        let overwritten = world.records(500 + 40 * (round - 1)..500 + 40 * round);
        world.log(overwritten.into_iter().map(Change::Upsert));
        world.log((10 * (round - 1)..10 * round).map(|id| Change::Delete(id.to_string())));
        if round == 6 {
            world.retrain(&node).await;
        }
        assert_eq!(page(&world, &node, since).await.unwrap(), PageKeys::Gone(keys(0..10 * round)));
    }
    let back = world.records(0..5);
    world.log(back.into_iter().map(Change::Upsert));
    assert_eq!(page(&world, &node, since).await.unwrap(), PageKeys::Gone(keys(5..120)));

    let foreign = Held { digest: Digest::of(b"another history"), ..since };
    assert!(matches!(page(&world, &node, foreign).await, Err(Error::Gone(_))));
    world.age(&node, 12).await;
    let node = world.node();
    let left = keys((0..5).chain(120..1000));
    assert_eq!(page(&world, &node, since).await.unwrap(), PageKeys::Left(left));
}

#[tokio::test(start_paused = true)]
async fn a_key_is_not_listed_as_deleted_while_another_id_has_it() {
    let twins = ["t/k-agcaofiakccijnpk", "t/k-olfjacmjmnmkepdh"];
    let (mut world, node, _) = started(small(), 10).await;
    let records = world.records(10..12).into_iter().zip(twins);
    world.log(records.map(|(it, id)| Change::Upsert(RawRecord { id: id.into(), ..it })));
    let since = world.publish(&node).await.held();
    for (id, gone) in twins.into_iter().zip([vec![], vec![Key::of(twins[0])]]) {
        world.log([Change::Delete(id.into())]);
        assert_eq!(page(&world, &node, since).await.unwrap(), PageKeys::Gone(gone));
    }
}
