//! How a device stands, and what is going wrong.

use super::Inner;
use crate::region::Region;
use crate::sync::Cloud;
use crate::{Engine, Error, Refused, Status};

/// Background work that can go wrong, the most telling first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Activity {
    Download,
    Upload,
    Upkeep,
}

impl Engine {
    /// How the device stands.
    pub fn status(&self) -> Status {
        let Inner { context, regions, cloud, .. } = &*self.0;
        let (mut refused, mut damage, regions) = (Vec::new(), Vec::new(), regions.load());
        for region in &regions.all {
            let table = &region.state().table;
            let refusals = table.refusals();
            refused.extend(
                refusals.map(|(_, id, reason)| Refused { id: id.into(), reason: reason.into() }),
            );
            damage.extend(table.ledger().damage.iter().map(|(_, damage)| damage.clone()));
        }
        let last_error = self
            .trouble()
            .or_else(|| refused.last().map(|refused| Error::from(refused.clone()).to_string()))
            .or_else(|| damage.last().cloned());
        let (pending, busy) = (self.pending(), regions.all.iter().any(|region| region.is_busy()));
        let (sent_bytes, received_bytes) = cloud.as_ref().map_or((0, 0), Cloud::traffic);
        let view = context.view.load();
        let epochs = view.regions.iter().filter_map(|r| Some((r.name.to_string(), r.version?.1)));
        Status {
            versions: (*view.versions).clone(),
            epochs: epochs.collect(),
            count: view.count(),
            pending,
            complete: view.is_complete(),
            busy,
            last_error,
            device: context.device.clone(),
            regions: regions.assigned().iter().map(|region| region.name.to_string()).collect(),
            refused,
            damage,
            estimated_recall: view.estimated_recall(),
            sent_bytes,
            received_bytes,
        }
    }

    pub(crate) fn pending(&self) -> u64 {
        let regions = self.0.regions.load();
        let synced = regions.all.iter().filter(|_| !self.0.context.is_plain);
        synced.map(|region| region.state().table.pending()).sum()
    }

    /// The most telling of what is going wrong now.
    pub(crate) fn trouble(&self) -> Option<String> {
        self.0.troubles.lock().values().next().cloned()
    }

    /// Notes for the status what is going wrong with an activity, or that nothing is.
    pub(crate) fn report(&self, activity: Activity, region: &Region, trouble: Option<String>) {
        let (mut troubles, key) = (self.0.troubles.lock(), (activity, region.name.clone()));
        match trouble {
            Some(trouble) if !troubles.contains_key(&key) => {
                tracing::warn!(region = &*region.name, ?activity, "{trouble}");
                troubles.insert(key, trouble)
            }
            Some(trouble) => troubles.insert(key, trouble),
            None => troubles.remove(&key),
        };
    }
}
