use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::sleep;

use super::*;

/// Takes all that a budget gives at once.
fn fill(budget: &Arc<Budget>, caller: &str, group: &str) -> Vec<Reservation> {
    std::iter::from_fn(|| budget.reserve(caller, group, 1).now_or_never()).collect()
}

/// The order in which `jobs` begin, if they arrive together and each takes a second.
async fn order_of(budget: &Arc<Budget>, jobs: &[(char, usize)]) -> String {
    let order = &Mutex::new(String::new());
    join_all(jobs.iter().map(|&(group, amount)| async move {
        let _room = budget.reserve("", group, amount).await;
        order.lock().push(group);
        sleep(Duration::from_secs(1)).await;
    }))
    .await;
    order.lock().clone()
}

#[tokio::test]
async fn each_group_leaves_as_much_free_as_it_takes_and_a_caller_leaves_room_in_its_group() {
    let budget = Budget::new(96);
    let held = [("a", "x"), ("", "x"), ("", "y"), ("", "z")].map(|it| fill(&budget, it.0, it.1));
    assert_eq!(held.each_ref().map(Vec::len), [32, 16, 24, 12]);
    drop(held);
    assert_eq!(budget.held_bytes(), 0);
    assert!(budget.state.lock().lines.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_does_not_wait_for_a_long_line() {
    let jobs = Vec::from_iter("aaaaaabbc".chars().map(|group| (group, 1)));
    assert_eq!(order_of(&Budget::without_shares(1), &jobs).await, "aabcabaaa");
}

#[tokio::test(start_paused = true)]
async fn small_jobs_do_not_starve_one_that_needs_more_than_there_is() {
    let jobs = [('a', 1), ('a', 1), ('a', 1), ('B', usize::MAX), ('a', 1), ('a', 1)];
    assert_eq!(order_of(&Budget::without_shares(2), &jobs).await, "aaaBaa");
}
