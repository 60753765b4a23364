//! All service to tablets of release 0.2.0, which speak format 1. The next release deletes it.
//!
//! Such a tablet's writes have no timestamps, so the cloud orders them as it does the back office's.
//! They are kept exact by these means instead:
//!
//! | Means | Is |
//! | --- | --- |
//! | a *mark* | the number of a stream's last logged write, which stands for all before it |
//! | a *forerunner* | the write that must be logged before a frame is |
//! | a *generation* | a number that a tablet raises to void its requests that are under way |
//! | a *gap* | writes that a mark has stepped over |
//! | an *overtaken* add | one that joins the feed, and changes no record |
//! | an *inquiry* | a question about writes that may have arrived under other names |
//! | a *briefing* | the end of a reply, with the device's gaps or its regions |

mod device_writes;
mod inquiry;
mod marks;
mod poll;
mod referral;
mod resends;
mod upload;

pub(super) use poll::{answer_poll, poll_nonce};
pub(super) use referral::log_reference;
pub(super) use upload::log_chunk;

use super::auth::Access;

/// The most former regions that a device is told of. It logs each delete once for each.
const MAX_FORMER_REGIONS: usize = 32;

/// The regions in which a device's deletes are to be made: its first, and the last that were before.
fn write_regions(access: &Access) -> Vec<String> {
    let (device, named) = (access.enrolment(), &access.control().regions);
    let first = &device.regions[0];
    let is_former = |name: &&String| *name != first && named.contains(name.as_str());
    let former = device.write_regions().iter().rev().filter(is_former).take(MAX_FORMER_REGIONS);
    named.get(first.as_str()).into_iter().chain(former).cloned().collect()
}
