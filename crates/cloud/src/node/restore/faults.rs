//! What a restore can't carry over, and stops for unless the operator accepts it.

use std::sync::Arc;

use super::lost_history::Fork;
use crate::node::Served;
use crate::{Error, Result};

pub(super) struct Faults {
    are_accepted: bool,
    pub found: Vec<String>,
}

impl Faults {
    pub fn new(are_accepted: bool) -> Faults {
        Faults { are_accepted, found: Vec::new() }
    }

    /// The outcome of reading `what`, unless it is lost and the operator accepts that.
    pub fn check<T>(&mut self, what: &str, outcome: Result<T>) -> Result<Option<T>> {
        let Err(error @ (Error::Damaged(_) | Error::Gone(_))) = outcome else {
            return outcome.map(Some);
        };
        let fault = format!("{what} can't all be carried over: {error}");
        if !self.are_accepted {
            return Err(Error::Conflict(format!(
                "{fault}. Give --accept-loss to carry over the rest"
            )));
        }
        self.found.push(fault);
        Ok(None)
    }

    /// Whether the store has all that a lost rollback to version `to` needs. Its age doesn't matter:
    /// the rollback was made in time.
    pub async fn check_rollback(
        &mut self,
        region: &str,
        served: &Arc<Served>,
        to: u64,
        fork: Fork,
    ) -> Result<bool> {
        let (head, _) = served.catch_up().await?;
        let kept = async {
            // An earlier restore of this backup may have jumped over it.
            if to > fork.version {
                served.log().check_version(&head, to).await?;
            }
            match served.publication.keeps(to, &served.replay).await? {
                true => served.publication.check_readable(to, &served.replay).await,
                false => Err(Error::Gone(format!("version {to} is no longer kept"))),
            }
        };
        Ok(self.check(&format!("the rollbacks of {region}"), kept.await)?.is_some())
    }
}
