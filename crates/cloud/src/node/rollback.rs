//! Rolling a region back to an earlier version.

use cellsync_region::{Ticket, Write};
use cellsync_store::overtaken;

use super::Cloud;
use crate::control::Control;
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
        let _rehearsed = served.log().keep_commits();
        if head.state.answer_to(ticket.request).is_none() {
            if head.state.is_deleted() {
                return Err(Error::no_region(region));
            }
            served.log().check_version(&head, to).await?;
            publication.check_rollback(to, history).await?;
            let expired = Box::pin(history.expired_promotions(&head, to, &served)).await;
            check_loses_no_capture(to, &expired.map_err(overtaken)?)?;
        }
        // A repeat of the request may reach a node of 0.4.0, which confirms it with no note.
        let awaits_note = self.cluster.is_of_one_build();
        let version = served.log().write(Write::Rollback { ticket, to, awaits_note }).await?;
        // The log holds only the version's number, so a rollback is confirmed by its publication.
        self.publish_rollback(control, region, to, version).await
    }
}

/// Refuses a rollback `to` a version from before some promotions of `expired` captures.
fn check_loses_no_capture(to: u64, expired: &[(u64, String)]) -> Result<()> {
    let Some((version, id)) = expired.iter().max() else { return Ok(()) };
    Err(Error::gone(format!(
        "a rollback to version {to} would erase {} promoted captures that have expired from the feed, \
         such as {id}: roll back to version {version} or a later one, or undo the mistake by a new write",
        expired.len()
    )))
}
