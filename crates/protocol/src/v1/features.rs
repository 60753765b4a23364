//! What the two ends understand beyond the protocol of 0.1.0.
//!
//! A device names its features in [`FEATURES_HEADER`](crate::routes::FEATURES_HEADER). The cloud
//! uses only those, and names its own in the same header of its reply. Each end ignores a name that
//! it doesn't know, so either may be upgraded first.

use std::fmt;

/// A set of features. The default is empty, which is what 0.1.0 speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Features {
    /// A poll may wait for a change: see [`HOLD_HEADER`](crate::routes::HOLD_HEADER).
    pub hold: bool,
    /// A poll may be answered with a [`WipeOrder`](crate::WipeOrder).
    pub wipe: bool,
    /// A [`Pack`](crate::Pack) may leave out the code of a record that only has a new payload.
    pub patch: bool,
    /// Records can be downloaded by a [`GET` that proxies may cache](crate::routes::records).
    pub cache: bool,
    /// A reply may name a node for uploads: see [`UPLOAD_TO_HEADER`](crate::routes::UPLOAD_TO_HEADER).
    pub spread: bool,
    /// A slow reply to an upload may be [`Deferred`](crate::Deferred).
    pub defer: bool,
}

impl Features {
    /// All that this build understands.
    pub const ALL: Features =
        Features { hold: true, wipe: true, patch: true, cache: true, spread: true, defer: true };

    /// Reads a header's value: names with commas between them.
    pub fn parse(header: &[u8]) -> Features {
        let mut features = Features::default();
        for (name, on) in features.by_name() {
            *on = header.split(|&byte| byte == b',').any(|n| n.trim_ascii() == name.as_bytes());
        }
        features
    }

    fn by_name(&mut self) -> [(&'static str, &mut bool); 6] {
        [
            ("hold", &mut self.hold),
            ("wipe", &mut self.wipe),
            ("patch", &mut self.patch),
            ("cache", &mut self.cache),
            ("spread", &mut self.spread),
            ("defer", &mut self.defer),
        ]
    }
}

/// Writes a header's value.
impl fmt::Display for Features {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut features = *self;
        let names = features.by_name().into_iter().filter_map(|(name, on)| on.then_some(name));
        f.write_str(&names.collect::<Vec<_>>().join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_reads_back_as_it_was_written() {
        for features in [Features::default(), Features::ALL] {
            assert_eq!(Features::parse(features.to_string().as_bytes()), features);
        }
    }

    #[test]
    fn unknown_names_and_spaces_are_ignored() {
        let features = Features::parse(b"holder, wipe ,\xff,");
        assert_eq!(features, Features { wipe: true, ..Features::default() });
    }
}
