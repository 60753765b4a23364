use super::*;

const NODES: [&str; 3] = ["https://a", "https://b", "https://c"];

/// The place among the [`NODES`] of each region's writer, if the first has this `weight`.
fn writers(regions: usize, weight: f64) -> Vec<usize> {
    let writer = |region: usize| {
        let claim = |node| claim(NODES[node], [weight, FULL, FULL][node], &region.to_string());
        (0..3).reduce(|best, node| if claim(node) > claim(best) { node } else { best }).unwrap()
    };
    (0..regions).map(writer).collect()
}

fn count_of_first(regions: usize, weight: f64) -> usize {
    writers(regions, weight).into_iter().filter(|&node| node == 0).count()
}

#[test]
fn full_weights_place_regions_as_tablets_and_earlier_releases_do() {
    for (region, writer) in writers(3000, FULL).into_iter().enumerate() {
        let by_rank = (0..3).max_by_key(|&node| rank(NODES[node], &region.to_string()));
        assert_eq!(Some(writer), by_rank);
    }
}

#[test]
fn a_share_follows_the_weight_and_no_region_moves_between_other_nodes() {
    let before = writers(3000, FULL);
    for weight in [0.8, 0.5, 0.1, 0.0] {
        let due = 3000.0 * weight / (weight + 2.0);
        assert!((count_of_first(3000, weight) as f64 - due).abs() <= 3.0 * due.sqrt(), "{weight}");
        let mut moves = before.iter().zip(writers(3000, weight));
        assert!(moves.all(|(&from, to)| from == to || from == 0));
    }
}

/// For each round, how many of 60 regions a node has, and how late it is. Its queue grows while it has
/// more than its `capacity` in that round, and it learns of that by a mean.
fn course(rounds: u32, capacity: impl Fn(u32) -> usize) -> Vec<(usize, Duration)> {
    let (mut shedding, mut weight, mut queue, mut mean) = (Shedding::default(), FULL, 0f64, 0f64);
    let round = |round| {
        let regions = count_of_first(60, weight);
        queue =
            (queue + 0.2 * (regions as f64 / (capacity(round) as f64 + 0.5) - 1.0)).clamp(0.0, 0.4);
        mean = 0.6 * mean + 0.4 * queue;
        let lateness = Duration::from_secs_f64(mean);
        let outcome = match lateness {
            _ if lateness >= LATE => Round::Late(lateness),
            _ if lateness >= LATE / 2 => Round::Full,
            _ => Round::Spare,
        };
        weight = shedding.after(outcome, weight);
        (regions, lateness)
    };
    (0..rounds).map(round).collect()
}

#[test]
fn a_node_that_stays_slow_keeps_what_it_can_carry_and_tries_for_more_ever_less_often() {
    for capacity in [3, 6, 10, 14] {
        let course = course(4000, |_| capacity);
        assert!(course[15].0 <= capacity && course[0].0 > capacity, "{capacity}");
        let relapses = |rounds: &[(usize, Duration)]| {
            rounds.windows(2).filter(|it| it[0].1 < LATE && it[1].1 >= LATE).count()
        };
        assert!(relapses(&course[15..135]) <= 2, "{capacity}");
        assert!(relapses(&course[1000..]) <= 3000 / 320, "{capacity}");
        let kept = course[1000..].iter().map(|it| it.0).sum::<usize>();
        // One rise may bring several regions, of which it then keeps none.
        assert!(2 * kept >= 3000 * (capacity - 1), "{capacity}: {kept}");
    }
}

#[test]
fn a_node_that_has_mended_gets_all_its_regions_back() {
    for (slow_for, back_within) in [(20, 150), (2000, 800)] {
        let course = course(slow_for + back_within, |round| if round < slow_for { 3 } else { 60 });
        assert_eq!(course.last().unwrap().0, course[0].0, "{slow_for}");
    }
}

#[test]
fn one_pause_of_the_machine_moves_no_region() {
    let mut shedding = Shedding::default();
    for lateness_ms in [180, 110, 66, 40] {
        assert_eq!(shedding.after(Round::Late(Duration::from_millis(lateness_ms)), FULL), FULL);
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_weight_counts_until_every_node_has_heard_of_the_next() {
    let (mut weight, spreading) = (Weight::default(), Duration::from_secs(5));
    weight.set(0.5, spreading);
    weight.set(0.6, spreading);
    assert_eq!(weight.bounds(), (0.5, FULL));
    tokio::time::sleep(spreading).await;
    assert_eq!(weight.bounds(), (0.6, 0.6));
}
