//! What lets a long command that starts again, after its node died, take effect only once.

use std::sync::Arc;
use std::time::Duration;

use cellsync_admin::Retrained;
use cellsync_protocol::Digest;
use cellsync_region::Author;
use object_store::path::Path;

use super::Cloud;
use crate::audit::Event;
use crate::control::Control;
use crate::{Error, Result};

const FOLDER: &str = "jobs";
/// A request that is repeated later than this is a new one.
const RETENTION: Duration = Duration::from_hours(7 * 24);

/// An admin write that no log has a slot for.
#[derive(Clone, Copy)]
pub(crate) struct Command {
    /// The same for each repeat of its request.
    pub request: Digest,
    pub author: Author,
}

impl Cloud {
    /// Does a command's `write`, and sees to its entry in the audit.
    pub async fn audited<T>(
        &self,
        Command { request, author: Author { key, action } }: Command,
        region: Option<&str>,
        write: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (at, region) = (self.context.now(), region.map(String::from));
        let event = Event { at, key, action, region, subject: None, other_regions: Vec::new() };
        self.audit.noted(request, event, write).await
    }

    /// Retrains, unless an epoch has been trained since `request` first arrived. Then it only sees
    /// that every region has published that.
    pub async fn retrain_once(
        self: &Arc<Self>,
        control: &Control,
        command: Command,
    ) -> Result<Retrained> {
        let retrain = async {
            let epoch = self.newest_epoch(control).await?;
            let replaced = self.first_proposal(command.request, epoch.into()).await? as u32;
            Ok(match self.retrain(control, Some(replaced)).await? {
                // Every copy of the request names the same one, whatever has been trained since.
                Retrained::Published { .. } => Retrained::Published { epoch: replaced + 1 },
                outcome => outcome,
            })
        };
        self.audited(command, None, retrain).await
    }

    /// The `value` that the first attempt at `request` came with.
    pub(super) async fn first_proposal(&self, request: Digest, value: u64) -> Result<u64> {
        let (path, now_ms) =
            (Path::from(FOLDER).join(request.to_string()), self.context.steady_unix_ms());
        let (_, value): (u64, u64) =
            self.context.store.get_or_create(&path, || Ok((now_ms, value))).await?;
        Ok(value)
    }

    /// Forgets the requests that have passed their retention.
    pub(super) async fn collect_jobs(&self) -> Result<()> {
        self.collect_requests().await?;
        let store = &self.context.store;
        let expired_ms = self.context.steady_unix_ms().saturating_sub(RETENTION.as_millis() as u64);
        for job in store.list_digests(&FOLDER.into()).await? {
            let began_ms = match store.get_value::<(u64, u64)>(&job).await {
                Err(Error::Damaged(_)) => 0,
                stored => stored?.unwrap_or_default().0,
            };
            if began_ms < expired_ms {
                store.delete(&job).await?;
            }
        }
        Ok(())
    }
}
