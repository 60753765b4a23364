//! Giving a region finer codes. They change no record, so the log has only an empty version for each slice.

use std::sync::Arc;

use cellsync_admin::Recoding;
use cellsync_publisher::{CodesLeft, Published};
use cellsync_region::{Batch, Ticket};

use super::{Cloud, Served};
use crate::control::Control;
use crate::{Error, Result};

impl Cloud {
    /// Has `region` encoded again from its originals, and logs the version in which that begins.
    pub async fn recode(&self, control: &Control, region: &str, ticket: Ticket) -> Result<u64> {
        self.existing_region(control, region).await?;
        if control.collection().is_none() {
            return Err(Error::Conflict("the collection has no records yet".into()));
        }
        if !self.cluster.is_of_one_build() {
            let cause = "a node of another release is running, and might drop the request";
            return Err(Error::Conflict(format!("{cause}: finish the upgrade first")));
        }
        let served = self.served(control, region)?;
        served.catch_up().await?;
        served.publication.ask_for_recoding().await?;
        self.change(control, region, None, ticket, Batch::of_deletes([])).await
    }

    /// Asks again for a recoding of `region` that only the `lost` store has. The request is in no log.
    pub(super) async fn carry_recoding(
        &self,
        control: &Control,
        (lost, theirs): (&Cloud, &Control),
        region: &str,
    ) -> Result<()> {
        if theirs.collection().is_none() {
            return Ok(());
        }
        let (own, lost) = (self.served(control, region)?, lost.served(theirs, region)?);
        let carry = async {
            let asked_at = lost.publication.recoding_asked_at().await?;
            if asked_at.is_some() && asked_at > own.publication.recoding_asked_at().await? {
                own.publication.ask_for_recoding().await?;
            }
            Ok(())
        };
        match carry.await {
            // No record is at stake, so the restore goes on.
            Err(error @ (Error::Damaged(_) | Error::Gone(_) | Error::Conflict(_))) => {
                tracing::warn!(region, %error, "couldn't carry over a request for finer codes");
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// What is left once `version` is published.
    pub async fn recoding(
        &self,
        control: &Control,
        region: &str,
        version: u64,
    ) -> Result<Recoding> {
        let left = self.served(control, region)?.publish(version).await?.codes_left;
        let CodesLeft { records, days, .. } = left.unwrap_or_default();
        Ok(Recoding { version, records_left: records, days_left: days })
    }

    /// Publishes the next slice of a region's finer codes, if what it has `published` says that one is due.
    pub(super) async fn send_slice(
        &self,
        served: &Arc<Served>,
        region: &str,
        published: &Published,
    ) -> Result<()> {
        let is_due = |published: &Published| published.codes_left.is_some_and(|left| left.is_due);
        if is_due(published) && is_due(&served.catch_up().await?.1) {
            self.log_empty_version(region).await?;
            served.catch_up().await?;
        }
        Ok(())
    }
}
