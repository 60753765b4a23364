//! A TCP load balancer. It sends each new connection to a healthy node, and leaves it there.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures::future::join_all;
use http::{Request, Response, header};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::env::network::Network;
use crate::sim::Sim;

pub(crate) const BALANCER_URL: &str = "https://balancer";
/// Between health checks, and also their timeout.
const CHECK_INTERVAL: Duration = Duration::from_secs(3);

pub(crate) struct Balancer {
    sim: Sim,
    nodes: Vec<String>,
    healthy: Mutex<BTreeSet<String>>,
}

impl Balancer {
    /// Starts its health checks, which end with the run.
    pub fn start(sim: &Sim, network: &Arc<Network>, nodes: &[String]) -> Arc<Balancer> {
        let balancer =
            Balancer { sim: sim.clone(), nodes: nodes.into(), healthy: Mutex::default() };
        let balancer = Arc::new(balancer);
        let (checker, network) = (balancer.clone(), network.clone());
        tokio::spawn(async move {
            loop {
                join_all(checker.nodes.iter().map(|node| checker.check(&network, node))).await;
                sleep(CHECK_INTERVAL).await;
            }
        });
        balancer
    }

    async fn check(&self, network: &Network, node: &str) {
        let request = Request::get("/healthz").body(Body::empty()).expect("it is well formed");
        match timeout(CHECK_INTERVAL, network.exchange(node, request)).await {
            Ok(Ok(reply)) if reply.status().is_success() => self.healthy.lock().insert(node.into()),
            _ => self.healthy.lock().remove(node),
        };
    }

    /// Where a new connection goes. With no healthy node it tries any, as common balancers do.
    pub fn choose_node(&self) -> String {
        let healthy = self.sim.pick(self.healthy.lock().iter()).cloned();
        healthy.or_else(|| self.sim.pick(&self.nodes).cloned()).expect("there is a node")
    }
}

/// A client's idle connections through the balancer, each known by the node that it leads to.
#[derive(Default)]
pub(crate) struct Connections(Mutex<Vec<String>>);

impl Connections {
    /// One that is not put back, after an error or a timeout, is closed.
    pub fn take(&self) -> Option<String> {
        self.0.lock().pop()
    }

    /// Keeps a connection for the next request, unless the node has closed it.
    pub fn put_back<B>(&self, node: &str, reply: &Response<B>) {
        if reply.headers().get(header::CONNECTION).is_none_or(|value| value != "close") {
            self.0.lock().push(node.into());
        }
    }
}
