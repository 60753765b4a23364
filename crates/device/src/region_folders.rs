//! The names of regions' folders.
//!
//! Windows takes `North` and `north` for one name, drops a final dot, and reserves names such as
//! `con`. A region with such a name gets an *escaped* one there. Every system reads both kinds, so a
//! device's folder can be copied from one to another.

use std::borrow::Cow;
use std::collections::BTreeSet;

use cellsync_protocol::check_name;

/// Apple's file systems may ignore case too.
const SYSTEM_CONFUSES_NAMES: bool = cfg!(any(windows, target_vendor = "apple"));

#[derive(Clone, Debug)]
pub struct RegionFolders {
    /// The folders that were there when the device was opened.
    existing: BTreeSet<String>,
    escapes_new_folders: bool,
}

impl RegionFolders {
    pub fn new(existing: BTreeSet<String>) -> RegionFolders {
        RegionFolders { existing, escapes_new_folders: SYSTEM_CONFUSES_NAMES }
    }

    /// The name of a region's folder.
    pub fn name_of<'a>(&self, region: &'a str) -> Cow<'a, str> {
        let escaped = escape(region);
        let has_twin = || self.existing.iter().any(|name| name.eq_ignore_ascii_case(region));
        let needs_escaping = self.escapes_new_folders
            && !self.existing.contains(region)
            && (!is_portable(region) || has_twin());
        if needs_escaping || self.existing.contains(&escaped) {
            escaped.into()
        } else {
            region.into()
        }
    }
}

/// The region that a folder is named for, if any could have that name.
pub fn region_in(folder: &str) -> Option<String> {
    let Some((letters, capitals)) = folder.split_once('@') else {
        return check_name(folder).is_ok().then(|| folder.to_owned());
    };
    let region = letters.replace('+', ".");
    (check_name(&region).is_ok() && capitals == capitals_of(&region)).then_some(region)
}

/// Whether every file system keeps this name apart from all other portable ones.
fn is_portable(region: &str) -> bool {
    let stem = region.split('.').next().unwrap_or_default();
    let is_reserved = matches!(
        stem.as_bytes(),
        b"con"
            | b"prn"
            | b"aux"
            | b"nul"
            | [b'c', b'o', b'm', b'0'..=b'9']
            | [b'l', b'p', b't', b'0'..=b'9']
    );
    !is_reserved && !region.ends_with('.') && !region.contains(char::is_uppercase)
}

/// No region has `@` or `+` in its name.
fn escape(region: &str) -> String {
    format!("{}@{}", region.replace('.', "+"), capitals_of(region))
}

/// A bit for each capital letter, in hexadecimal. The first letter has the lowest.
fn capitals_of(region: &str) -> String {
    let push = |bits: u64, byte: u8| bits << 1 | u64::from(byte.is_ascii_uppercase());
    format!("{:x}", region.bytes().rev().fold(0, push))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folders(existing: &[&str], escapes_new_folders: bool) -> RegionFolders {
        let existing = existing.iter().map(|name| name.to_string()).collect();
        RegionFolders { existing, escapes_new_folders }
    }

    #[test]
    fn only_names_that_windows_would_confuse_are_escaped() {
        let (on_windows, on_linux) = (folders(&[], true), folders(&[], false));
        for (region, folder) in [
            ("north", "north"),
            ("North", "North@1"),
            ("NORTH", "NORTH@1f"),
            ("north.", "north+@0"),
            ("con", "con@0"),
            ("lpt1.east", "lpt1+east@0"),
            ("console.east", "console.east"),
        ] {
            assert_eq!([on_windows.name_of(region), on_linux.name_of(region)], [folder, region]);
            assert_eq!(region_in(folder).as_deref(), Some(region));
        }
        assert_eq!(["@journal.a", "North@0", "north (stray)"].map(region_in), [None, None, None]);
    }

    #[test]
    fn a_folder_from_another_system_keeps_its_names() {
        assert_eq!(folders(&["North@1"], false).name_of("North"), "North@1");
        let from_linux = folders(&["North"], true);
        assert_eq!(
            [from_linux.name_of("North"), from_linux.name_of("north")],
            ["North", "north@0"]
        );
    }
}
