//! Importing staged parts, which may need a new epoch first.

use cellsync_protocol::Digest;

use super::Cloud;
use crate::api::Imported;
use crate::control::Control;
use crate::region::{Ticket, Write};
use crate::{Error, Result};

/// How often an import is checked again because the region changed meanwhile.
const IMPORT_CHECKS: usize = 3;

impl Cloud {
    /// Makes staged `parts` one version of `region`, and publishes it.
    pub async fn import(
        &self,
        control: &Control,
        region: &str,
        ticket: Ticket,
        parts: Vec<Digest>,
        overwrite: bool,
    ) -> Result<Imported> {
        let served = self.served(control, region)?;
        let _turn = served.publication.turn_for_import(&parts).await;
        let version = self.log_import(control, region, ticket, &parts, overwrite).await?;
        self.publish_import(control, region, &parts, version).await
    }

    /// Publishes the import that was logged as `version`.
    pub async fn publish_import(
        &self,
        control: &Control,
        region: &str,
        parts: &[Digest],
        version: u64,
    ) -> Result<Imported> {
        let served = self.served(control, region)?;
        served.publish(version).await?;
        // The log holds only the parts' names, so an import is confirmed by its publication.
        if !served.publication.accepts(parts).await? {
            return Err(Error::Unavailable("the import's parts expired meanwhile".into()));
        }
        // Later writes may be published by now, and every copy of the request gets one answer.
        let count = served.publication.count_at(version).await?.ok_or_else(|| {
            let why = "and the version that it made is no longer kept";
            Error::Conflict(format!("this request took effect already, {why}"))
        })?;
        Ok(Imported { version, count })
    }

    async fn log_import(
        &self,
        control: &Control,
        region: &str,
        ticket: Ticket,
        parts: &[Digest],
        overwrite: bool,
    ) -> Result<u64> {
        let (vectors, served) = (self.vectors(control)?, self.served(control, region)?);
        for attempt in 0..IMPORT_CHECKS {
            // In a region that is written steadily, no check would ever stay true for long enough.
            let _pause = if attempt > 0 { Some(served.backlog.pause().await) } else { None };
            let (head, _) = served.catch_up().await?;
            if let Err(error) = served.publication.check_import(parts, overwrite).await {
                // What it collides with may be an earlier copy of this very request.
                return served.log().head().await?.state.answer_to(ticket.request).ok_or(error);
            }
            let control = self.prepare(control, region, None).await?;
            let regions: Vec<String> = control.regions.iter().cloned().collect();
            let epoch = vectors.publisher.epoch_for_import(&regions, region, parts).await?;
            self.follow_epoch(region, epoch).await?;

            let checked_at = (!overwrite).then_some(head.state.version);
            let write = Write::Import { ticket, parts: parts.into(), checked_at };
            if let Some(version) = served.log().submit(write).await?.version {
                return Ok(version);
            }
        }
        Err(Error::Unavailable(format!("{region} keeps changing while the import is checked")))
    }
}
