//! Making claims for the requests that an earlier release has logged.
//!
//! It made none, so those requests are known only while a region's state remembers them. Each write
//! of this release first claims any that are newer than the last of its kind, before it can push them out.

use futures::future::try_join_all;

use super::Scope;
use super::claims::{Claim, Claims, PARALLEL_CLAIMS, Place, RETENTION};
use crate::node::Cloud;
use crate::region::Head;
use crate::store::Format;
use crate::{Error, Result};

impl Cloud {
    pub(super) async fn claim_unclaimed(&self, name: &str, head: &Head) -> Result<()> {
        let control = self.control.seen().filter(|tip| tip.state.collection().is_some());
        let Some(control) = control.filter(|_| !head.state.requests.is_empty()) else {
            return Ok(());
        };
        let served = self.served(&control.state, name)?;
        let (region, mut claimed_slot) = (served.log(), served.claimed_slot.lock().await);
        if claimed_slot.is_some() && self.has_format(Format::Third) {
            return Ok(());
        }
        let newest_first = head.state.requests.iter().rev();
        let open = Vec::from_iter(newest_first.take_while(|done| Some(done.slot) > *claimed_slot));
        // The slot that a request was decided after, if it still needs a claim.
        let since = |number: u64| async move {
            let slot = match region.log().read(number, number).await {
                Err(Error::Gone(_) | Error::Damaged(_)) => return Ok(None),
                slots => slots?.remove(0),
            };
            let is_recent = slot.moment().age_ms(self.context.now()) < RETENTION.as_millis() as u64;
            Ok::<_, Error>(
                (slot.is_from_earlier_release() && is_recent).then(|| Place::before(&slot)),
            )
        };
        if let Some(newest) = open.first()
            && since(newest.slot).await?.is_some()
        {
            for some in open.chunks(PARALLEL_CLAIMS) {
                let claims = some.iter().map(|done| async move {
                    let Some(since) = since(done.slot).await? else { return Ok(false) };
                    let claims = Claims::new(&self.context, Scope::Region(name), done.request);
                    claims.create(&Claim::new(since)).await.map(|_| true)
                });
                if !try_join_all(claims).await?.contains(&true) {
                    break;
                }
            }
        }
        *claimed_slot = claimed_slot.max(Some(head.slot));
        Ok(())
    }
}
