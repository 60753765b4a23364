//! Judging keys and tokens by the control log, while their requests are under way.

use std::time::Duration;

use async_trait::async_trait;
use cellsync_region::caller::{AccessControl, Caller, Credential, revoked};
use tokio::time::sleep;

use super::Cloud;
use crate::Result;
use crate::control::Control;

/// Asking again trusts a read of the control log that began at most this long ago. A revocation
/// returns only this long after it is logged, so by then no node trusts an earlier read.
pub(crate) const LEASE: Duration = Duration::from_millis(500);

impl Cloud {
    /// Refuses an edit of `control` if this task works for a caller that it has revoked.
    pub(super) fn check_current_caller(&self, control: &Control) -> Result<()> {
        match Caller::current().is_none_or(|caller| self.is_in_force(control, caller.credential()))
        {
            true => Ok(()),
            false => Err(revoked()),
        }
    }

    fn is_in_force(&self, control: &Control, credential: &Credential) -> bool {
        match credential {
            Credential::Key(hash) => control.role(*hash, self.startup_key).is_some(),
            Credential::Token(token) => control.holder(token).is_some(),
        }
    }
}

#[async_trait]
impl AccessControl for Cloud {
    async fn are_in_force(&self, credentials: &[&Credential]) -> Result<Vec<bool>> {
        // A closed cloud serves keys, and its revocations are not in the log.
        if credentials.iter().any(|credential| matches!(credential, Credential::Key(_))) {
            Box::pin(self.read_stored_evidence()).await?;
        }
        let judge = |tip| {
            let control = &self.with_pending_revocations(tip).state;
            Vec::from_iter(
                credentials.iter().map(|credential| self.is_in_force(control, credential)),
            )
        };
        match self.control.checked_within(LEASE).map(judge) {
            Some(in_force) if !in_force.contains(&false) => Ok(in_force),
            // A credential that a recent read doesn't know may have been given out since.
            _ => Ok(judge(Box::pin(self.control.refresh_sharing_gap_check()).await?)),
        }
    }

    async fn until_revoked(&self, credential: &Credential) {
        // Most transfers are over by then, and cost the store nothing.
        sleep(2 * LEASE).await;
        let is_revoked = || {
            let tip = self.control.seen().map(|tip| self.with_pending_revocations(tip));
            tip.is_some_and(|tip| !self.is_in_force(&tip.state, credential))
        };
        let look_beside_log = async {
            while !is_revoked() {
                _ = self.read_stored_evidence().await;
                sleep(4 * LEASE).await;
            }
        };
        tokio::select! {
            biased;
            () = Box::pin(self.control.watch(is_revoked, || true)) => {}
            () = Box::pin(look_beside_log), if matches!(credential, Credential::Key(_)) => {}
        }
    }

    async fn check_takes_writes(&self) -> Result<()> {
        self.check_sightings().await
    }

    fn tokens_given(&self, device: &str) -> Option<usize> {
        Some(self.control.seen()?.state.tokens_of(device))
    }
}
