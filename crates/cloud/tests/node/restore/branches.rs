//! Going back to a backup of a history that an earlier restore has replaced.

use super::*;

/// Tuesday's backup, restored after a store that had itself gone back to Monday's.
async fn after_two_restores(
    before_tuesday: impl AsyncFn(&Member, u64),
    after_tuesday: impl AsyncFn(&Member, u64),
) -> Member {
    let first = Cluster::new(Tuning::default());
    let node = first.start_idle().await;
    let (version, monday) = (node.upsert("north", &["a"]).await, first.backup());
    before_tuesday(&node, version).await;
    let (version, tuesday) = (node.upsert("north", &["b", "c"]).await, first.backup());
    after_tuesday(&node, version - 1).await;

    wait(60).await;
    let second = monday.start_idle().await;
    restore(&second, &first, false).await.unwrap();
    second.ok(CHANGE, json!({"delete": ["c"]})).await;
    let third = tuesday.start_idle().await;
    restore(&third, &monday, false).await.unwrap();
    third
}

async fn delete_b(node: &Member, _: u64) {
    node.ok(CHANGE, json!({"delete": ["b"]})).await;
}

async fn roll_back(node: &Member, version: u64) {
    node.ok("POST /v1/regions/north/rollback", json!({"version": version})).await;
}

async fn nothing(_: &Member, _: u64) {}

#[tokio::test(start_paused = true)]
async fn what_either_history_removed_after_the_backup_stays_removed() {
    assert_eq!(present(&after_two_restores(nothing, delete_b).await, "a b c").await, "a");
    assert_eq!(present(&after_two_restores(nothing, roll_back).await, "a b c").await, "a");
}

#[tokio::test(start_paused = true)]
async fn what_was_removed_before_the_backup_is_not_removed_again() {
    assert_eq!(present(&after_two_restores(delete_b, nothing).await, "a b c").await, "a b");
    let delete_region = async |node: &Member, _| {
        node.ok("DELETE /v1/regions/north", Value::Null).await;
    };
    assert_eq!(present(&after_two_restores(delete_region, nothing).await, "a b c").await, "b");
}
