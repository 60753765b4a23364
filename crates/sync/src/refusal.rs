//! Telling a refusal that will stand from one that an upgrade of the nodes will end.

use cellsync_protocol::{Action, Frame, Refusal, check_payload, open, sealed_len};

/// Whether it names a write of the upload `body` that only earlier releases refuse. They check a
/// payload as a `serde_json` `Value`, which gives one key a meaning of its own.
pub fn is_outdated(Refusal { position, .. }: &Refusal, mut body: &[u8]) -> bool {
    let envelopes = std::iter::from_fn(|| body.split_off(..sealed_len(body).ok()?));
    let frames = envelopes.filter_map(|envelope| open::<Frame>(envelope).ok());
    let writes = frames
        .filter(|frame| frame.first.stream == position.stream)
        .flat_map(|frame| (frame.first.seq..).zip(frame.writes));
    writes.filter(|(seq, _)| *seq == position.seq).any(|(_, write)| match write.action {
        Action::Add { payload } if !payload.is_empty() && check_payload(&payload).is_ok() => {
            serde_json::from_str::<serde_json::Value>(&payload).is_err()
        }
        _ => false,
    })
}
