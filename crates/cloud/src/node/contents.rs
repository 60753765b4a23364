//! Every name at the top of a store, and what a backup and a restore do with it.

use cellsync_protocol::check_name;
use object_store::path::Path;

use super::clock::UNKNOWN_TIME;
use super::closure::REVOCATIONS;
use super::restore::RESTORED_VERSION;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// It depends on other objects, so both commands have a step of their own for it.
    Linked,
    /// A folder of sealed values, each of which stands alone. Both commands copy them.
    Notes,
    /// One sealed value about this store's own past. Only a backup copies it.
    Mark,
    /// It belongs to running nodes or commands, or tells one store from another. Neither copies it.
    Local,
}

const CONTENTS: &[(&str, Kind)] = &[
    ("control", Kind::Linked),
    ("regions", Kind::Linked),
    ("uploads", Kind::Linked),
    ("published", Kind::Linked),
    ("epochs", Kind::Linked),
    ("audit", Kind::Linked),
    ("requests", Kind::Linked),
    ("tls", Kind::Linked),
    (REVOCATIONS, Kind::Notes),
    ("dates", Kind::Notes),
    ("health", Kind::Notes),
    ("leaving", Kind::Notes),
    ("resent", Kind::Notes),
    (RESTORED_VERSION, Kind::Mark),
    (UNKNOWN_TIME, Kind::Mark),
    ("restore-drill", Kind::Mark),
    ("jobs", Kind::Local),
    ("nodes", Kind::Local),
    ("clock", Kind::Local),
    ("outages", Kind::Local),
    ("unfinished-*", Kind::Local),
    ("unrestored-*", Kind::Local),
    ("last-update", Kind::Local),
    ("claim", Kind::Local),
    ("gone-back", Kind::Local),
    ("probes", Kind::Local),
    ("identity", Kind::Local),
    ("files-identity", Kind::Local),
    ("salt", Kind::Local),
];

impl Kind {
    pub fn names(self) -> Vec<&'static str> {
        CONTENTS.iter().filter(|(_, kind)| *kind == self).map(|(name, _)| *name).collect()
    }
}

/// Whether an object in a folder of [notes](Kind::Notes) may be a node's. Others are left alone.
pub(super) fn is_note(path: &Path) -> bool {
    path.parts().all(|part| check_name(part.as_ref()).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backups_and_restores_know_every_name_of_the_stores_layout() {
        let manual = include_str!("../../../../docs/store-format.md");
        let layout = manual.split("\n## ").find(|it| it.starts_with("Layout")).unwrap();
        let cells = layout.lines().filter_map(|row| row.split('|').nth(1));
        let names = Vec::from_iter(cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)));
        assert!(names.contains(&"control/"));
        for name in names.into_iter().filter_map(|name| name.split('/').next()) {
            assert!(CONTENTS.iter().any(|(known, _)| *known == name), "{name} is not in CONTENTS");
        }
    }
}
