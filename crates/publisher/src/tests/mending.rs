//! Mending the codes that a region has.

use super::scenarios::small;
use super::*;

#[tokio::test(start_paused = true)]
async fn importing_a_region_again_mends_its_codes_only_if_they_lose_too_much() {
    let mut world = World::new(1, small());
    let (node, records) = (world.node(), world.records(0..2000));
    let mut tablet = Tablet::new("ada");
    let mut import = async |world: &World, node: &Publisher| {
        world.import(node, records.clone()).await;
        world.publish(node).await;
        let routes = tablet.sync(world, node).await;
        (node.region(REGION).refresh().await.unwrap().codes.extra_bits, routes)
    };
    import(&world, &node).await;
    let (bits, routes) = import(&world, &node).await;
    assert!(bits == 0 && !routes.contains(&Route::Compare), "{bits} {routes:?}");

    // A stricter node stands in for a later release.
    world.tuning.most_code_loss = -1.0;
    let strict = world.node();
    assert!(import(&world, &strict).await.0 > 0);
}

#[tokio::test(start_paused = true)]
async fn only_a_first_import_takes_the_bits_that_hard_queries_need() {
    for (earlier, is_first) in [(100, true), (500, false)] {
        let mut world = World::new(1, small());
        let (node, mut records) = (world.node(), world.records(0..2500));
        for vector in records.iter_mut().map(|it| &mut it.vector) {
            vector.fill_with(|| world.rng.random_range(-1.0..1.0));
            // Two directions are weak, and neither is a dimension.
            vector[..4].chunks_mut(2).for_each(|pair| pair[1] = pair[0] + pair[1] / 50.0);
            let length = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
            vector.iter_mut().for_each(|value| *value /= length);
        }
        let imported = records.split_off(earlier);
        world.log(records.into_iter().map(Change::Upsert));
        world.publish(&node).await;
        world.import(&node, imported).await;
        world.publish(&node).await;
        let codes = &node.region(REGION).refresh().await.unwrap().codes;
        assert_eq!(codes.extra_bits > 0, is_first, "{earlier}: {codes:?}");
    }
}
