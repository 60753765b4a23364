//! Finding the light clients' captures in the regions' logs, with no node's help.
//!
//! A whole fleet's feeds take an hour to read. This follows each logged run to its frames, as a feed
//! does, but from inside the store.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cellsync_protocol::v2::{Frame, SeqSet, open};
use cellsync_protocol::{Digest, StreamId, sealed_len};
use cellsync_region::Op;
use cellsync_store::stored;
use object_store::path::Path;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::contents::Contents;
use crate::load::{Captures, client_number};

/// What one region's log has.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Logged {
    /// By their clients' numbers, the captures that are logged and whose frames are right.
    pub captures: BTreeMap<usize, SeqSet>,
    /// Whatever is logged twice, is wrong or can't be read.
    pub faults: Vec<String>,
}

/// The objects of one bucket, by key.
pub struct Store<'a> {
    pub objects: BTreeMap<String, Arc<Contents>>,
    pub captures: &'a Captures,
}

#[derive(Serialize, Deserialize)]
struct Slot {
    number: u64,
    parent: Digest,
    nonce: u64,
    stripe_bytes: Option<usize>,
    entry: Entry,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    ops: Vec<Op>,
}

/// One slot's place in its chain, and its runs of light clients' captures.
struct Walked {
    number: u64,
    parent: Digest,
    digest: Digest,
    runs: Vec<Result<(usize, Range<u64>)>>,
}

impl Store<'_> {
    /// What each region's log has, by the region's name.
    pub fn walk_logs(&self) -> BTreeMap<String, Logged> {
        let mut logs = BTreeMap::<&str, Vec<&str>>::new();
        for key in self.objects.keys() {
            let slot = key.strip_prefix("regions/").and_then(|rest| rest.split_once('/'));
            if let Some((region, _)) = slot.filter(|(_, rest)| rest.starts_with("slots/")) {
                logs.entry(region).or_default().push(key);
            }
        }
        let walk = |(region, slots): (&str, Vec<_>)| (region.into(), self.walk_log(region, &slots));
        logs.into_par_iter().map(walk).collect()
    }

    fn walk_log(&self, region: &str, slots: &[&str]) -> Logged {
        let walked: Vec<_> = slots.par_iter().map(|key| self.walk_slot(region, key)).collect();
        let (mut logged, mut tip) = (Logged::default(), (0, Digest::default()));
        for (key, slot) in slots.iter().zip(walked) {
            let slot = slot.and_then(|slot| {
                let follows = (slot.number, slot.parent) == (tip.0 + 1, tip.1);
                ensure!(follows, "it doesn't follow slot {}", tip.0);
                Ok(slot)
            });
            let slot = match slot {
                Ok(slot) => slot,
                Err(error) => {
                    // No node would read on either.
                    logged.faults.push(format!("{key}: {error:#}"));
                    break;
                }
            };
            tip = (slot.number, slot.digest);
            for run in slot.runs {
                let taken = run.and_then(|(client, seqs)| logged.take(client, seqs));
                logged.faults.extend(taken.err().map(|error| format!("{key}: {error:#}")));
            }
        }
        logged
    }

    fn walk_slot(&self, region: &str, key: &str) -> Result<Walked> {
        let (path, object) = (Path::from(key), self.read(key, 0..usize::MAX)?);
        let (slot, digest) = stored::open::<Slot>(&path, &object)?;
        let body = match slot.stripe_bytes {
            None => object.slice(stored::header(&path, &object)?.1..),
            Some(_) => {
                let Slot { number, nonce, .. } = slot;
                let name = |at| format!("regions/{region}/stripes/{number:016}-{nonce:016x}-{at}");
                let stripes = (0..).map_while(|at| self.read(&name(at), 0..usize::MAX).ok());
                Vec::from_iter(stripes).concat().into()
            }
        };
        let mut runs = Vec::new();
        for op in &slot.entry.ops {
            let Some(upload) = op.upload() else { continue };
            let Some(client) = client_number(&upload.device) else { continue };
            for run in &upload.runs {
                let seqs = run.first..run.last + 1;
                let check = || {
                    let piece = run.frames.context("it has no frames")?;
                    let range = piece.range().start as usize..piece.range().end as usize;
                    let frames = match op {
                        Op::StoredUpload { object, .. } => {
                            self.read(object.path().as_ref(), range)?
                        }
                        _ => body.slice_ref(body.get(range).context("the body is too short")?),
                    };
                    ensure!(piece.is(&frames), "its frames fail their digest");
                    self.check_frames(&frames, client, run.stream, &seqs)
                };
                let checked = check().with_context(|| format!("{seqs:?} of {}", upload.device));
                runs.push(checked.map(|()| (client, seqs)));
            }
        }
        Ok(Walked { number: slot.number, parent: slot.parent, digest, runs })
    }

    /// Checks that `frames` are as the client made them, and have all of `seqs`.
    fn check_frames(
        &self,
        mut frames: &[u8],
        client: usize,
        stream: StreamId,
        seqs: &Range<u64>,
    ) -> Result<()> {
        let mut found = SeqSet::default();
        while !frames.is_empty() {
            let sealed = frames.split_off(..sealed_len(frames)?).context("a frame is cut off")?;
            let frame: Frame = open(sealed)?;
            let own = frame.first.seq..frame.first.seq + frame.writes.len() as u64;
            let time = |seq| frame.writes[(seq - own.start) as usize].time;
            let is_right = own.start > 0
                && !own.is_empty()
                && frame == self.captures.frame(client, stream, own.clone(), time);
            ensure!(is_right, "the frame of {own:?} is not what the client made");
            found.insert(own);
        }
        ensure!(found.missing(seqs.clone()).is_empty(), "its frames have only {found:?}");
        Ok(())
    }

    fn read(&self, key: &str, range: Range<usize>) -> Result<Bytes> {
        let contents = self.objects.get(key).with_context(|| format!("{key} is missing"))?;
        Ok(contents.read(range, Some(self.captures)))
    }
}

impl Logged {
    fn take(&mut self, client: usize, seqs: Range<u64>) -> Result<()> {
        let earlier = self.captures.entry(client).or_default();
        let is_new = earlier.missing(seqs.clone()).first() == Some(&seqs);
        earlier.insert(seqs.clone());
        ensure!(is_new, "some of {seqs:?} of client {client} are logged twice");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use cellsync_protocol::v2::seal;
    use cellsync_store::log::Body;
    use serde_json::json;

    use super::*;
    use crate::check::Promise::{self, Drained, DurableWrites, ExactlyOnce};
    use crate::data::{Clusters, Shape};
    use crate::load::{CAPTURE_INTERVAL, Layout, judge_clients, judge_logs};

    const STREAM: StreamId = StreamId([1; 12]);

    /// A slot with one run, and the client and the captures that its frames really have.
    type Planted = (Range<u64>, usize, Range<u64>);

    fn right(seqs: Range<u64>) -> Planted {
        (seqs.clone(), 0, seqs)
    }

    /// The verdict on a log of these slots, less any `missing` object, once 24 captures are confirmed.
    fn broken(slots: &[Planted], missing: &str) -> Vec<Promise> {
        let captures = &Captures::new(&Clusters::new(Shape::blobs(8, 4, 1.0), 1));
        let (mut objects, mut parent) = (BTreeMap::new(), Digest::default());
        for (number, (run, client, seqs)) in (1..).zip(slots) {
            let frame = captures.frame(*client, STREAM, seqs.clone(), |it| it * CAPTURE_INTERVAL);
            let sealed = Bytes::from(seal(&frame));
            let (first, last, frames) =
                (run.start, run.end - 1, Body::default().push([sealed.clone()]));
            let run = json!({"stream": STREAM, "first": first, "last": last, "times": 0..=0, "frames": frames});
            let upload = json!({"device": "client-0", "shared": false, "runs": [run], "earlier_adds_up_to": 0});
            let object = json!({"period": 1, "id": u64::to_le_bytes(number)});
            let op =
                json!({"StoredUpload": {"upload": upload, "object": object, "fingerprints": []}});
            let entry = Entry { ops: vec![serde_json::from_value(op).unwrap()] };
            let slot =
                stored::seal_tagged(&Slot { number, parent, nonce: 0, stripe_bytes: None, entry });
            parent = stored::digest(&Path::default(), &slot).unwrap();
            objects.insert(format!("regions/north/slots/{number:016}"), slot);
            objects.insert(format!("uploads/{:016}/{number:016x}", 1), sealed);
        }
        objects.remove(missing);
        let put = |(key, bytes): (_, Bytes)| (key, Arc::new(Contents::new(&bytes, Some(captures))));
        let logs = Store { objects: objects.into_iter().map(put).collect(), captures }.walk_logs();
        let confirmed = BTreeMap::from([(0, SeqSet::from(vec![(1, 25)]))]);
        let layout = Layout::of_one_client("north", 24);
        let mut verdicts = judge_logs(&layout, &logs);
        verdicts.merge(judge_clients(&layout, &confirmed, &logs));
        verdicts.broken()
    }

    #[test]
    fn captures_that_are_logged_once_pass_in_any_order() {
        assert_eq!(broken(&[1..9, 17..25, 9..17].map(right), ""), []);
        assert_eq!(
            broken(
                &[1..9, 9..12, 17..25]
                    .map(right)
                    .into_iter()
                    .chain([(12..17, 0, 9..17)])
                    .collect::<Vec<_>>(),
                ""
            ),
            []
        );
    }

    #[test]
    fn a_planted_loss_is_noticed() {
        let (whole, lost) = ([1..9, 9..17, 17..25].map(right), [DurableWrites, Drained]);
        assert_eq!(broken(&[1..9, 9..16, 17..25].map(right), ""), lost);
        assert_eq!(broken(&whole, "regions/north/slots/0000000000000003"), lost);
        let damaged = [ExactlyOnce, DurableWrites, Drained];
        assert_eq!(broken(&whole, "regions/north/slots/0000000000000002"), damaged);
        assert_eq!(broken(&whole, "uploads/0000000000000001/0000000000000002"), damaged);
        for wrong in [(9..17, 1, 9..17), (9..17, 0, 9..16)] {
            assert_eq!(broken(&[right(1..9), wrong, right(17..25)], ""), damaged);
        }
    }

    #[test]
    fn a_planted_double_or_a_capture_that_was_never_made_is_noticed() {
        for extra in [9..17, 16..17, 25..26] {
            assert_eq!(broken(&[1..9, 9..17, 17..25, extra].map(right), ""), [ExactlyOnce]);
        }
    }
}
