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
