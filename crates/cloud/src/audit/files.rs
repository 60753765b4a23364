//! The audit's entries about files.
//!
//! Release 0.5.0 takes a slot with an action that it doesn't know for damaged. So each of these is
//! stored as a change, which otherwise has no subject, and its subject begins with its action.

use cellsync_admin::Action;
use cellsync_region::KeyId;
use cellsync_store::context::Moment;

use super::Event;

const PREFIXES: [(Action, &str); 3] = [
    (Action::ShareFiles, "share_files: "),
    (Action::DeleteFiles, "delete_files: "),
    (Action::DropFile, "drop_file: "),
];

pub(crate) fn event(at: Moment, key: KeyId, action: Action, region: &str, subject: &str) -> Event {
    let (_, prefix) = PREFIXES.iter().find(|(own, _)| *own == action).expect("it is about files");
    let (region, subject) = (Some(region.into()), Some(format!("{prefix}{subject}")));
    Event { at, key, action: Action::Change, region, subject, other_regions: Vec::new() }
}

/// The action and the subject that those of a stored event stand for.
pub(crate) fn unpack(action: Action, subject: Option<String>) -> (Action, Option<String>) {
    let packed = subject.as_deref().filter(|_| action == Action::Change);
    let unpacked = PREFIXES.iter().find_map(|&(action, prefix)| {
        Some((action, Some(packed?.strip_prefix(prefix)?.to_owned())))
    });
    unpacked.unwrap_or((action, subject))
}
