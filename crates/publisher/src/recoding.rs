//! How far a region has got with its finer codes, and how fast those may travel.

use cellsync_store::context::{Context, PublishTuning};
use cellsync_store::log::ATTEMPTS;
use cellsync_store::{Error, Result};
use serde::{Deserialize, Serialize};

use super::Publication;
use super::draft::{Draft, Losses};
use super::snapshot::{CodeQuality, Snapshot};

const DAY_MS: u64 = 24 * 3_600_000;
/// Tablets are often offline for so many days.
const OFFLINE_DAYS: u64 = 3;

/// A pass over a region's records, which gives each a new code if that is clearly finer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recoding {
    /// The records whose keys are lower have had their turn.
    pub next: u64,
    /// What [`CodeQuality::extra_bits`] will be after it.
    pub extra_bits: u8,
    /// Whether an operator has asked for it.
    pub is_asked: bool,
    /// Whether it mends what an earlier release left. It then keeps its pace whatever hard queries lose,
    /// until an operator asks or the region doubles, lest an upgrade make a fleet download its regions.
    pub is_inherited: bool,
    /// The recall that the hardest kind of query lost at the last trial.
    pub loss: Option<f32>,
}

/// One version's share of a [`Recoding`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Slice {
    pub version: u64,
    /// When the [`Pace`] allows the next.
    pub paid_unix_ms: u64,
}

/// What is left of a [`Recoding`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CodesLeft {
    /// About how many records have yet to have their turn.
    pub records: u64,
    /// About what those cost each tablet, and how long they take, if all get new codes.
    pub bytes: u64,
    pub days: u64,
    /// Whether an empty version would take it further now.
    pub is_due: bool,
    /// The recall that the hardest kind of query lost at the last trial.
    pub loss: Option<f32>,
    /// Whether that is too much, and an operator could have the rest sent at once.
    pub awaits_operator: bool,
}

/// The bytes that finer codes may cost each tablet. By default, three days' worth and a slice take nine minutes
/// at 200 kbps.
pub struct Pace {
    bytes_per_day: u64,
    pub slice_bytes: u64,
    pub at_once_bytes: u64,
}

impl Pace {
    pub fn of(tuning: &PublishTuning) -> Pace {
        let bytes_per_day = tuning.step_bytes;
        let at_once_bytes = OFFLINE_DAYS * bytes_per_day;
        Pace { bytes_per_day, slice_bytes: bytes_per_day / 4, at_once_bytes }
    }

    pub fn ms_for(&self, bytes: u64) -> u64 {
        bytes * DAY_MS / self.bytes_per_day
    }
}

impl CodeQuality {
    /// The extra bits that fresh codes get.
    pub fn wanted_bits(&self) -> u8 {
        self.recoding.map_or(self.extra_bits, |it| it.extra_bits)
    }

    pub fn end_recoding(&mut self, version: u64) {
        self.recoded_at = Some(version);
        (self.extra_bits, self.recoding) = (self.wanted_bits(), None);
    }

    /// Has the region tried in its next version.
    pub fn make_trial_due(&mut self) {
        self.measured_at = 0;
    }

    /// A clock that was far ahead must not put the next slice off for good.
    pub fn is_slice_due(&self, unix_ms: u64, context: &Context) -> bool {
        let is_paid = |Slice { paid_unix_ms, .. }| {
            paid_unix_ms <= unix_ms
                || context.is_in_future(paid_unix_ms.saturating_sub(OFFLINE_DAYS * DAY_MS))
        };
        self.recoding.is_some() && self.last_slice.is_none_or(is_paid)
    }
}

impl Publication {
    /// Has the region tried and encoded again from its originals, from its next version on.
    pub async fn ask_for_recoding(&self) -> Result<()> {
        let _alone = self.drafting.lock().await;
        for _ in 0..ATTEMPTS {
            let parent = self.refresh().await?;
            if Losses::of(&parent, &self.blobs).await?.originals {
                let advice =
                    "has lost originals: put them back with `cellsync verify --repair-from`";
                return Err(Error::Conflict(format!("{} {advice}", self.name)));
            }
            if parent.manifest.count == 0 {
                return Ok(());
            }
            let _turn = self.turn_to_draft(super::turns::Size::Few).await;
            let mut draft = Draft::new(self, &parent, parent.manifest.version).await?;
            let codes = &mut draft.snapshot.codes;
            let extra_bits = codes.wanted_bits();
            let fresh = Recoding { extra_bits, is_asked: true, ..Recoding::default() };
            codes.recoding = codes.recoding.filter(|it| it.is_asked).or(Some(fresh));
            (codes.asked_at, codes.tried_with) = (Some(parent.manifest.version), Some(0));
            codes.make_trial_due();
            if self.commit(&parent, draft).await?.is_some() {
                return Ok(());
            }
        }
        Err(self.chain.contended())
    }

    /// The version after which an operator last asked for that.
    pub async fn recoding_asked_at(&self) -> Result<Option<u64>> {
        Ok(self.refresh().await?.codes.asked_at)
    }

    pub(super) fn codes_left(&self, snapshot: &Snapshot) -> Option<CodesLeft> {
        let (codes, context) = (&snapshot.codes, &self.shared.context);
        let Recoding { next, loss, is_inherited, .. } = codes.recoding?;
        // Keys are hashes, so they are spread evenly.
        let share = 1.0 - next as f64 / u64::MAX as f64;
        let bytes = (share * snapshot.record_bytes as f64) as u64;
        Some(CodesLeft {
            records: (share * snapshot.manifest.count as f64).ceil() as u64,
            bytes,
            days: Pace::of(&self.shared.tuning).ms_for(bytes).div_ceil(DAY_MS),
            is_due: codes.is_slice_due(context.steady_unix_ms(), context),
            loss,
            awaits_operator: is_inherited && loss > Some(self.shared.tuning.most_paced_loss),
        })
    }
}
