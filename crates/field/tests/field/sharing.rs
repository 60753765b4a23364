//! A region that shares its captures, up to and past what a link of 200 kbps can carry.

use std::cell::RefCell;
use std::time::Duration;

use cellsync::{Capture, Options};
use cellsync_host::MemoryDisk;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::link::Link;
use crate::site::{MINUTE, Site, Tablet, vector};

const SECOND: Duration = Duration::from_secs(1);

/// A tablet on a quick link that captures for the whole region, and one on a slow link that reads.
struct Shift {
    site: Site,
    maker: Tablet,
    reader: Tablet,
    /// The last number that was captured, and that was deleted.
    last: RefCell<(u64, u64)>,
}

impl Shift {
    async fn new() -> Shift {
        let site = Site::new("share").await;
        for first in (0..40_000).step_by(10_000) {
            site.insert("r", first..first + 10_000).await;
        }
        site.call("POST", "retrain", Value::Null).await;
        let node = site.tablet().await.link.node.clone();
        let tablet = async |name| {
            let options = Options::synced("https://a", site.token(name, &["r"]).await);
            Tablet::on(MemoryDisk::new(1), Link::new(node.clone(), site.clock.clone()), options)
        };
        let (maker, reader) = (tablet("maker").await, tablet("reader").await);
        reader.sync().await;
        reader.link.throttle();
        Shift { site, maker, reader, last: RefCell::new((1 << 20, 0)) }
    }

    /// Captures at `per_second` for `minutes`. In each the back office deletes four records. Returns
    /// the seconds until the reader had each delete, sorted, and the status as the captures ended.
    async fn run(&self, per_second: u64, minutes: u32) -> (Vec<u64>, Value) {
        let capture = async {
            for _ in 0..60 * minutes {
                sleep(SECOND).await;
                self.capture(per_second);
            }
            self.site.call("GET", "regions/r", Value::Null).await;
            self.site.call("GET", "status", Value::Null).await
        };
        let deletes = join_all((0..4 * minutes).map(|n| self.delete_after(MINUTE * n / 4)));
        let (mut waits, status) = tokio::select! {
            biased;
            outcome = async { tokio::join!(deletes, capture) } => outcome,
            () = self.maker.engine.upload_forever() => unreachable!(),
            () = self.maker.engine.maintain_forever() => unreachable!(),
            () = self.reader.engine.download_forever() => unreachable!(),
        };
        waits.sort();
        (waits, status)
    }

    fn capture(&self, count: u64) {
        let first = self.last.replace_with(|last| (last.0 + count, last.1)).0;
        let vectors = Vec::from_iter((first..first + count).map(|n| vector(n, self.site.dim)));
        let payload = json!("p".repeat(3950)).to_string();
        let captures =
            Vec::from_iter(vectors.iter().map(|one| Capture::new(one).payload(&payload)));
        if count > 0 {
            self.maker.engine.add(&captures).unwrap();
        }
    }

    async fn delete_after(&self, pause: Duration) -> u64 {
        sleep(pause).await;
        let id = format!("r{}", self.last.replace_with(|last| (last.0, last.1 + 1)).1);
        self.site.delete(&[&id]).await;
        let confirmed = Instant::now();
        while self.reader.engine.get(&id).unwrap().is_some() {
            sleep(SECOND).await;
        }
        confirmed.elapsed().as_secs()
    }
}

fn backlog(status: &Value) -> u64 {
    status["devices"][1]["backlog_bytes"].as_u64().unwrap()
}

#[tokio::test(start_paused = true)]
async fn deletes_are_prompt_until_the_link_is_full_and_then_the_status_says_so() {
    // A capture takes about 4,000 bytes, so the link carries six a second.
    let shift = Shift::new().await;
    let (waits, status) = shift.run(3, 3).await;
    assert!(waits.iter().all(|&wait| wait <= 30), "{waits:?}");
    assert_eq!(status["warnings"], json!([]));

    let (_, status) = shift.run(30, 2).await;
    assert!((10_000_000..15_000_000).contains(&backlog(&status)), "{status}");
    assert!(status["warnings"][0].as_str().unwrap().contains("Deletes reach them only after"));

    // Held captures add nothing to download, however many they are.
    shift.site.call("PUT", "regions/r", json!({"captures": "hold"})).await;
    shift.reader.sync().await;
    let (waits, status) = shift.run(30, 1).await;
    assert!(waits.iter().all(|&wait| wait <= 30) && backlog(&status) < 1000, "{waits:?} {status}");
}

/// The times here are virtual, so they are the same on every machine.
#[tokio::test(start_paused = true)]
async fn what_is_shared_after_a_tablet_reconnects_does_not_put_off_its_catching_up() {
    let shift = Shift::new().await;
    // About 1.2 MB, which takes 48 s and several steps.
    for _ in 0..10 {
        shift.capture(30);
        shift.maker.sync().await;
    }
    shift.site.delete(&["r39999"]).await;
    let began = Instant::now();
    let caught_up = async {
        while shift.reader.engine.get("r39999").unwrap().is_some() {
            sleep(SECOND).await;
        }
        began.elapsed()
    };
    let took = tokio::select! { took = caught_up => took, _ = shift.run(30, 5) => unreachable!() };
    println!("{took:?}");
    assert!(took < 60 * SECOND, "{took:?}");
}
