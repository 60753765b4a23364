//! Looking up names, where that may take longer than a connection is given.
//!
//! With a dead first name server each look-up takes 5 s or more. A longer limit on connecting would
//! make a client as much slower to leave a lost node. So a look-up outlives the attempt that began it,
//! and serves the next.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::time::{Instant, timeout_at};

/// A look-up that takes longer is stood in for by the one before.
const PATIENCE: Duration = Duration::from_millis(500);
/// One that began longer ago stands in for no other, as its addresses may have changed hands.
const STANDS_IN_FOR: Duration = Duration::from_secs(60);

type Found = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Clone)]
struct LookUp {
    began: Instant,
    found: Shared<BoxFuture<'static, Found>>,
}

/// By name, the latest look-up and the one before. All clients of a process share them.
static LOOK_UPS: Mutex<BTreeMap<String, (LookUp, Option<LookUp>)>> = Mutex::new(BTreeMap::new());

/// The system's resolver.
pub(super) struct Resolver;

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let ask = |name: &str| Ok((name, 0).to_socket_addrs()?.collect());
        Box::pin(
            async move { Ok(Box::new(look_up(name.as_str(), ask).await?.into_iter()) as Addrs) },
        )
    }
}

/// What `ask` finds for `name`. It runs once at a time.
async fn look_up(
    name: &str,
    ask: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> Found {
    let (latest, earlier) = {
        let mut all = LOOK_UPS.lock().unwrap_or_else(PoisonError::into_inner);
        let both = match all.remove(name) {
            Some(both) if both.0.outcome().is_none() => both,
            ended => (LookUp::begin(name.into(), ask)?, ended.map(|(latest, _)| latest)),
        };
        all.entry(name.into()).or_insert(both).clone()
    };
    match earlier.filter(|it| it.began.elapsed() < STANDS_IN_FOR).and_then(|it| it.outcome()) {
        Some(known @ Ok(_)) => {
            timeout_at(latest.began + PATIENCE, latest.found).await.unwrap_or(known)
        }
        _ => latest.found.await,
    }
}

impl LookUp {
    /// It gets a thread that no runtime waits for, so that it keeps no command from ending.
    #[expect(clippy::disallowed_methods, reason = "the simulator makes no real connection")]
    fn begin(
        name: String,
        ask: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<LookUp> {
        let (sender, found) = oneshot::channel();
        std::thread::Builder::new().spawn(move || drop(sender.send(ask(&name))))?;
        let found = found.map(|found| Ok(found.map_err(io::Error::other)??));
        Ok(LookUp { began: Instant::now(), found: found.boxed().shared() })
    }

    fn outcome(&self) -> Option<Found> {
        self.found.clone().now_or_never()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn address(last: u8) -> Vec<SocketAddr> {
        vec![([127, 0, 0, last], 0).into()]
    }

    #[tokio::test]
    async fn a_slow_look_up_serves_the_next_attempt_and_stands_in_for_the_one_after() {
        let (answer, answered) = mpsc::channel();
        let slow = move |_: &str| Ok(answered.recv().unwrap());
        assert!(look_up("slow", slow).now_or_never().is_none());
        let next = look_up("slow", |_| unreachable!("one is under way"));
        let (found, _) = tokio::join!(biased; next, async { answer.send(address(1)) });
        assert_eq!(found.unwrap(), address(1));

        let (_answer, answered) = mpsc::channel();
        let slow = move |_: &str| answered.recv().map_err(io::Error::other);
        assert_eq!(look_up("slow", slow).await.unwrap(), address(1));
    }

    #[tokio::test]
    async fn a_failed_look_up_is_made_again() {
        assert!(look_up("new", |_| Err(io::Error::other("no such name"))).await.is_err());
        assert_eq!(look_up("new", |_| Ok(address(2))).await.unwrap(), address(2));
    }
}
