//! Keeping in step with the cloud.
//!
//! Uploads and downloads run side by side, each in its own *lane*. The background loops and any
//! number of [`Engine::sync`] calls take turns in a lane, one attempt each.

mod download;
mod failure;
mod link;
mod lookout;
mod pace;
mod remote;
mod session;
pub mod transport;
mod upload;
mod urls;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellsync_host::Host;
use cellsync_protocol::Token;
use tokio::time::{Instant, sleep, sleep_until};

use self::failure::{Attempt, Backoff, jitter};
use self::link::Link;
use self::urls::Urls;
use crate::engine::Activity;
use crate::region::Region;
use crate::{Engine, Error, Options, Result, Transport};

/// The mean pause after the cloud has said that it has no step ready.
const WAIT_PAUSE: Duration = Duration::from_millis(200);

/// The cloud, and what is under way with it.
#[derive(Debug)]
pub(crate) struct Cloud {
    link: Arc<Link>,
    uploads: tokio::sync::Mutex<Lane<upload::Uploads>>,
    downloads: Arc<tokio::sync::Mutex<Lane<download::Downloads>>>,
    /// The regions whose confirmed writes the cloud may have lost.
    doubted: parking_lot::Mutex<BTreeSet<Arc<str>>>,
}

#[derive(Debug, Default)]
struct Lane<T> {
    work: T,
    /// When the cloud has asked to be tried again.
    not_before: Option<Instant>,
}

impl<T> Lane<T> {
    async fn wait(&mut self) {
        if let Some(instant) = self.not_before.filter(|&instant| instant > Instant::now()) {
            sleep_until(instant).await;
        }
    }
}

impl Cloud {
    /// The cloud that `options` name, if they name one.
    pub fn new(
        host: &Host,
        transport: Arc<dyn Transport>,
        token: Option<&Token>,
        options: &Options,
    ) -> Result<Option<Cloud>> {
        let urls = options.cloud.iter().map(|url| urls::base_url(url, options.allow_http));
        let urls = urls.collect::<Result<Vec<_>>>()?;
        match token {
            _ if urls.is_empty() => Ok(None),
            None => Err(Error::Invalid("a cloud's URL needs a token".into())),
            Some(token) => {
                // Devices start at different URLs, which spreads their load.
                let first = u16::from_le_bytes(host.random()).into();
                let link = Arc::new(Link::new(transport, Urls::new(urls, first), token, options));
                let (uploads, downloads, doubted) = Default::default();
                Ok(Some(Cloud { link, uploads, downloads, doubted }))
            }
        }
    }

    /// The bytes sent and received so far.
    pub fn traffic(&self) -> (u64, u64) {
        (self.link.sent_bytes.load(Relaxed), self.link.received_bytes.load(Relaxed))
    }
}

impl Engine {
    /// Uploads writes as they are made. Without a cloud it waits for ever.
    pub async fn upload_forever(&self) {
        let (context, mut backoff) = (&self.0.context, Backoff::default());
        let Some(cloud) = &self.0.cloud else { return std::future::pending().await };
        loop {
            let (mut has_moved, mut failure) = (false, None);
            for region in &self.0.regions.load_full().all {
                if self.has_uploads(cloud, region, u64::MAX) {
                    match self.upload(cloud, region, u64::MAX, u64::MAX).await {
                        Ok(()) => has_moved = true,
                        Err(error) => failure = Some(error),
                    }
                }
            }
            match failure {
                _ if has_moved => backoff.relax(),
                Some(failure) => backoff.pause(&context.host, &failure).await,
                None => context.upload_is_due.notified().await,
            }
        }
    }

    /// Polls each region, and downloads what is new. Without a cloud it waits for ever.
    pub async fn download_forever(&self) {
        let (context, mut backoff) = (&self.0.context, Backoff::default());
        let Some(cloud) = &self.0.cloud else { return std::future::pending().await };
        loop {
            let (regions, received) = (self.0.regions.load_full(), cloud.traffic().1);
            let (mut pause, mut failure) = (context.tuning.poll_interval, None);
            for region in regions.assigned() {
                match self.download(cloud, region).await {
                    Ok(outcome) if outcome.is_in_step => {}
                    Ok(outcome) if outcome.must_wait => pause = pause.min(WAIT_PAUSE),
                    Ok(_) => pause = Duration::ZERO,
                    Err(error) => failure = Some(error),
                }
            }
            let received = cloud.traffic().1 - received;
            if failure.as_ref().is_none_or(|failure| failure.is_after_progress(received)) {
                backoff.relax();
            }
            match failure {
                Some(failure) if !pause.is_zero() => backoff.pause(&context.host, &failure).await,
                _ if !Arc::ptr_eq(&regions, &self.0.regions.load()) => {}
                _ => sleep(jitter(&context.host, pause)).await,
            }
        }
    }

    /// Has the cloud asked whether it still has the writes to former regions. No poll would tell.
    pub(crate) fn doubt_former_regions(&self) {
        let Some(cloud) = &self.0.cloud else { return };
        for region in self.0.regions.load().former() {
            if region.state().table.last_confirmed().is_some() {
                cloud.doubted.lock().insert(region.name.clone());
                self.0.context.upload_is_due.notify_one();
            }
        }
    }

    /// Notes an attempt's outcome for the status, and any wish of the cloud's for a pause.
    fn conclude<T, U>(
        &self,
        lane: &mut Lane<T>,
        activity: Activity,
        region: &Region,
        outcome: &Attempt<U>,
    ) {
        let failure = outcome.as_ref().err();
        lane.not_before = failure
            .and_then(|failure| failure.retry_after())
            .map(|pause| Instant::now() + pause + jitter(&self.0.context.host, pause / 4));
        self.report(activity, region, failure.map(ToString::to_string));
    }
}
