//! How long to wait for a request that works through whole regions.
//!
//! Its answer may rightly take minutes: a first search builds an index. So the node is asked for its
//! health meanwhile, which a paused or cut-off one doesn't answer.

use std::time::Duration;

use tokio::time::sleep;

use super::{Client, TIMEOUT, last_segment};

const LONG_ROUTES: [&str; 11] = [
    "import", "bundle", "export", "search", "list", "count", "lookup", "retrain", "restore",
    "verify", "recode",
];
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// How long a node may take over a check.
const FIRST_SILENCE: Duration = Duration::from_secs(5);
/// Behind a balancer, another node may answer the checks while the request's own is paused.
const FIRST_DEADLINE: Duration = Duration::from_secs(600);

pub(super) fn is_long(path: &str) -> bool {
    LONG_ROUTES.contains(&last_segment(path))
}

impl Client {
    /// Returns once a long request to `base` should be given up. Both limits double each time that
    /// all the URLs have been tried, so that a cloud which is only slow gets its time.
    pub(super) async fn lose_patience(&self, base: &str, attempt: usize) {
        let factor = 1 << (attempt / self.urls.len());
        let silence = async {
            loop {
                sleep(CHECK_EVERY).await;
                let check = self.http.get(format!("{base}/healthz"));
                let answer = check.timeout(TIMEOUT.min(FIRST_SILENCE * factor)).send().await;
                // A node that is shutting down refuses connections, and still ends its requests.
                if answer.is_err_and(|error| error.is_timeout()) {
                    return;
                }
            }
        };
        tokio::select! {
            () = silence => {}
            () = sleep(FIRST_DEADLINE * factor) => {}
        }
    }
}
