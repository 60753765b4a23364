//! The fingerprints in the codes of captures.
//!
//! The encoder's fingerprint is of a point, which a vector shares with its multiples under cosine
//! and with any that differs by less than rounding. But a tablet tells a retried add by it. So a
//! capture's code is published with the fingerprint of the vector itself.

use std::borrow::Cow;
use std::collections::BTreeMap;

use cellsync_codec::{Record, fingerprint, fingerprint_in, set_fingerprint};
use cellsync_protocol::split_capture_id;

use crate::snapshot::{Original, floats};

/// Those of a group's fresh records.
pub(super) struct Fingerprints {
    /// What each is published with, if it is a capture.
    published: Vec<Option<u16>>,
    /// The fingerprint of the point, by that of the vector.
    of_points: BTreeMap<u16, u16>,
}

impl Fingerprints {
    pub fn new<'a>(fresh: impl Iterator<Item = (Original<'a>, &'a [f32])>) -> Fingerprints {
        let (mut published, mut of_points) = (Vec::new(), BTreeMap::new());
        for (Original { id, vector, .. }, point) in fresh {
            let of_vector = fingerprint(&floats(vector));
            published.push(split_capture_id(id).map(|_| of_vector));
            of_points.insert(of_vector, fingerprint(point));
        }
        Fingerprints { published, of_points }
    }

    /// A settled record's code, in which the encoder can tell an exact copy of a fresh one.
    pub fn for_encoder<'a>(&self, settled: Record<'a>) -> Cow<'a, [u8]> {
        let mut code = Cow::from(settled.code);
        let of_vector = split_capture_id(settled.id).and(fingerprint_in(&code));
        if let Some(&of_point) = of_vector.and_then(|it| self.of_points.get(&it)) {
            set_fingerprint(code.to_mut(), of_point);
        }
        code
    }

    /// Readies the fresh records' codes for publishing.
    pub fn publish(&self, codes: &mut [Vec<u8>]) {
        for (code, published) in codes.iter_mut().zip(&self.published) {
            published.inspect(|&fingerprint| set_fingerprint(code, fingerprint));
        }
    }
}
