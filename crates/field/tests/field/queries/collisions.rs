//! Ids and values whose 64-bit hashes are equal. A birthday search found each pair.

use cellsync_codec::Key;

use super::*;

/// The ids on all the pages of one hit each.
fn paged(tablet: &Tablet, group_by: Option<&str>) -> Vec<String> {
    let mut request = json!({"vector": vector(0, DIM), "k": 1, "group_by": group_by});
    let turn_page = || {
        let mut found = search(tablet, &request);
        request["after"] = found.next.into();
        Some(found.hits.pop()?.id)
    };
    std::iter::from_fn(turn_page).collect()
}

#[tokio::test(start_paused = true)]
async fn pages_show_both_of_two_ids_with_one_hash() {
    let twins = ["ipgaoillnloincen", "ckbjolincladbkai"];
    let record = |n: usize| Given { id: twins[n].into(), ..given(n as u64, json!({})) };
    let (_site, tablet) = synced(&[0, 1].map(record)).await;
    assert_eq!(paged(&tablet, None), twins);
}

#[tokio::test(start_paused = true)]
async fn two_values_with_one_hash_are_two_groups() {
    let twins = [(0, "nifmnmgplbdlhpoo"), (1, "ajeoecnigihlkfgl")];
    let (mut site, tablet) = synced(&twins.map(|(n, it)| given(n, json!({"asset": it})))).await;
    let request = json!({"vector": vector(0, DIM), "group_by": "asset"});
    for found in search_cloud(&mut site, &request).await {
        assert_eq!(ids(&found), ["0", "1"]);
    }
    assert_eq!(paged(&tablet, Some("asset")), ["0", "1"]);
}

#[tokio::test(start_paused = true)]
async fn an_own_write_hides_no_other_writers_record_that_has_its_key() {
    let (own, other) = ("t/k-ikkbmdnkehhmnlgh", "u/k-fefimhnlpfnpnkol");
    assert_eq!(Key::of(own), Key::of(other));
    let (_site, tablet) = synced(&[Given { id: other.into(), ..given(0, json!({})) }]).await;
    capture(&tablet, given(1, json!({})));
    tablet.sync().await;
    let check = |tablet: &Tablet, has_own: bool| {
        let found = paged(tablet, None);
        assert_eq!((&*found[0], found.len()), (other, 2 + usize::from(has_own)));
        assert_eq!(tablet.engine.get(other).unwrap().unwrap().vector, None);
    };
    capture(&tablet, Given { id: own[2..].into(), ..given(2, json!({})) });
    check(&tablet, true);
    tablet.sync().await;
    check(&tablet, true);
    tablet.engine.delete(&[own]).unwrap();
    check(&tablet, false);
    let tablet = tablet.restart(|_, _| {});
    tablet.finish_upkeep();
    check(&tablet, false);
    tablet.sync().await;
    check(&tablet, false);
}
