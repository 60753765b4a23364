//! From a user's vector to the bytes that a tablet keeps.
//!
//! A [`Space`] turns a vector into a *point*: checked, scaled to unit length under cosine, padded
//! and rotated. A *code* is a point minus an immutable anchor, quantized as finely as the point's
//! neighbourhood needs. No code depends on a trained codebook, so a retrain invalidates none.
//! Many points travel as one flat slice, [`Space::width`] values each.

mod anchors;
mod code;
mod encode;
pub mod envelope;
pub mod kmeans;
mod probes;
mod recall_sample;
mod record;
mod score;
mod space;
mod trial;
mod weak_directions;

pub use anchors::{AnchorId, Anchors, CodeError};
pub use code::{CODE_HEADER_BYTES, fingerprint, fingerprint_in, set_fingerprint};
pub use encode::{
    Budget, Encoded, encode_group, encode_group_within, lack_spare_bits, likely_rivals,
};
pub use probes::{OddPoints, Probes, odd_points, probes};
pub use recall_sample::RecallSample;
pub use record::{Cell, CellSum, Key, MAX_ID_BYTES, MAX_PAYLOAD_BYTES, Member, Record};
pub use score::{Estimate, Outliner, Scorer, Screen};
pub use space::{DIMS, MAX_MAGNITUDE, Metric, Space, SpaceError, UnknownMetric, VectorError};
pub use trial::{
    MOST_PROBED_BITS, TrialQuery, extra_bits_for_probes, extra_bits_needed, trial_loss,
    trial_probes, weak_probes,
};
pub use weak_directions::least_sample;
