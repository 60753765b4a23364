//! Rolling a region back to an earlier version.

use super::Cloud;
use crate::control::Control;
use crate::region::{Ticket, Write};
use crate::{Error, Result};

impl Cloud {
    /// Undoes the back office's writes after version `to`, and returns the new version once devices
    /// can sync it.
    pub async fn roll_back(
        &self,
        control: &Control,
        region: &str,
        ticket: Ticket,
        to: u64,
    ) -> Result<u64> {
        let expired = || Error::Unavailable(format!("version {to} expired meanwhile"));
        self.try_roll_back(control, region, ticket, to).await?.ok_or_else(expired)
    }

    /// The same, with no version if `to` expired once the rollback was logged. It may then have been
    /// skipped.
    pub(super) async fn try_roll_back(
        &self,
        control: &Control,
        region: &str,
        ticket: Ticket,
        to: u64,
    ) -> Result<Option<u64>> {
        let served = self.served(control, region)?;
        let (publication, history) = (&served.publication, &served.replay);
        let _turn = publication.turn_for_whole_region().await?;
        let (head, _) = served.catch_up().await?;
        if to > head.state.version {
            let newest = head.state.version;
            return Err(Error::Invalid(format!(
                "{region} has no version {to}: its newest is {newest}"
            )));
        }
        if head.state.answer_to(ticket.request).is_none() {
            publication.check_rollback(to, history).await?;
            self.require_current_format().await?;
        }
        let version = served.log().write(Write::Rollback { ticket, to }).await?;
        // The log holds only the version's number, so a rollback is confirmed by its publication.
        served.publish(version).await?;
        Ok(publication.keeps(to, history).await?.then_some(version))
    }
}
