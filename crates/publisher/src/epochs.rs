//! Training the centroids that all regions share.

use bytes::Bytes;
use cellsync_codec::kmeans::Centroids;
use cellsync_protocol::Digest;
use cellsync_store::log::{Body, Mended, Mending, Piece, State, Tip};
use cellsync_store::stored::same_layout;
use cellsync_store::{Error, Result};
use rand::SeedableRng;
use rand::seq::index;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::metadata::{POINTS_PER_TASK, points_of};
use super::publish::OUTGROWN;
use super::snapshot::floats;
use super::storage::{Blobs, Tree};
use super::{Publisher, Shared};

/// How many records are sampled for each centroid.
const SAMPLES_PER_CELL: usize = 64;
/// The most that a sample takes in memory, which counts at high dimensions.
const SAMPLE_BYTES: usize = 256 << 20;
/// The share of its way that a centre goes in a retrain. Most of that way is the sample's noise, so
/// going all of it moves three times the records and fits them no better.
const DAMPING: f32 = 0.3;
/// A centre that would go this share of a usual record's squared distance has found new records.
const LEAP: f32 = 0.25;
/// How many of the canary's records the old and new centroids are tried on.
const TRIAL_RECORDS: usize = 8192;
/// New centroids are dropped if records lie this much further from them, squared.
const WORSE: f32 = 1.15;
const KEPT_EPOCHS: u64 = 8;

/// A set of centroids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u32,
    pub trained_unix_ms: u64,
    /// The region that takes it first.
    pub canary: String,
    /// How many records all regions had.
    records: u64,
    centres: Piece,
}

same_layout!(Epoch, NewestEpoch);

/// The newest entry of the log of epochs, whose slots are their numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct NewestEpoch(Option<Epoch>);

impl State for NewestEpoch {
    type Entry = Epoch;

    const IS_LAST_ENTRY: bool = true;

    fn apply(&mut self, _: u64, entry: &Epoch) {
        self.0 = Some(entry.clone());
    }

    /// An epoch with no centroids, which is long due to be replaced.
    fn stand_in_for(&mut self, slot: u64) {
        let (number, centres) = (slot as u32, Body::default().push([]));
        let (trained_unix_ms, canary, records) = Default::default();
        self.0 = Some(Epoch { number, trained_unix_ms, canary, records, centres });
    }
}

/// How a retrain ended.
#[derive(Clone, Debug)]
pub enum Training {
    Trained(Epoch),
    TooFew {
        records: u64,
        needed: u64,
    },
    /// The new centroids fit the canary worse, by this factor, and were dropped.
    Worse {
        canary: String,
        factor: f32,
    },
}

/// Originals to sample from.
struct SampleSource {
    region: String,
    blobs: Blobs,
    originals: Tree,
    records: u64,
}

impl Publisher {
    pub async fn newest_epoch(&self) -> Result<Option<Epoch>> {
        Ok(self.shared.epochs.refresh().await?.state.0.clone())
    }

    #[cfg(test)]
    pub async fn train(&self, regions: &[String]) -> Result<Training> {
        self.train_once(regions, None).await
    }

    /// Trains and stores the next epoch from a sample of what `regions` have published. If there
    /// is one past the epoch to `replace` by now, that does as well.
    pub async fn train_once(&self, regions: &[String], replace: Option<u32>) -> Result<Training> {
        let _turn = self.training.lock().await;
        let last = self.shared.epochs.refresh().await?;
        if let Some((newest, old)) = last.state.0.as_ref().zip(replace)
            && newest.number > old
        {
            return Ok(Training::Trained(newest.clone()));
        }
        self.train_after(&last, &self.sources(regions).await?).await
    }

    /// The epoch that `region` should be on before it imports `parts`. It is trained now if the
    /// import would swamp the newest.
    pub async fn epoch_for_import(
        &self,
        regions: &[String],
        region: &str,
        parts: &[Digest],
    ) -> Result<u32> {
        let publication = self.region(region);
        let staged = publication.staged(&*publication.refresh().await?, parts).await?;
        let runs: Vec<_> = staged.into_iter().map(|part| part.run).collect();
        let imported: u64 = runs.iter().map(|run| run.entries).sum();
        let is_large = imported > OUTGROWN * self.shared.tuning.cell_records;
        let _turn = if is_large { Some(self.training.lock().await) } else { None };
        let last = self.shared.epochs.refresh().await?;
        if is_large && imported > last.state.0.as_ref().map_or(0, |epoch| epoch.records) * 2 {
            let mut sources = self.sources(regions).await?;
            sources.extend(runs.into_iter().map(|run| SampleSource {
                region: region.into(),
                blobs: publication.blobs.clone(),
                originals: Some(run).into(),
                records: run.entries,
            }));
            if let Training::Trained(epoch) = self.train_after(&last, &sources).await? {
                return Ok(epoch.number);
            }
        }
        Ok(last.slot as u32)
    }

    /// Deletes old epochs. A region keeps its own copy of the centroids that it follows.
    pub async fn collect_epochs(&self) -> Result<()> {
        let newest = self.shared.epochs.refresh().await?.slot;
        self.collect_proposals(newest).await?;
        if newest > KEPT_EPOCHS {
            self.shared.epochs.collect(newest + 1 - KEPT_EPOCHS).await?;
        }
        Ok(())
    }

    /// Reads every kept epoch back. The first fault is an [`Error::Damaged`].
    pub async fn verify_epochs(&self) -> Result<()> {
        let verified = self.shared.epochs.verify(|epoch| vec![epoch.centres]).await.map(drop);
        self.shared.epochs.passed_over(verified).await?.map(Error::Damaged).map_or(Ok(()), Err)
    }

    /// Takes from a backup the epochs that the store has lost or damaged.
    pub async fn mend_epochs(&self, mending: Mending<'_>) -> Result<Mended> {
        self.shared.epochs.mend(mending, |epoch| vec![epoch.centres]).await
    }

    /// Reads the epochs from the slot `first` of their log on.
    pub async fn verify_epochs_from(&self, first: u64) -> Result<()> {
        let (epochs, no_more) = (&self.shared.epochs, |_| async { Ok(()) });
        epochs.verify_sound_slots(first, |epoch| vec![epoch.centres], no_more).await.map(drop)
    }

    async fn sources(&self, regions: &[String]) -> Result<Vec<SampleSource>> {
        let source = |region: &String| {
            let (publication, region) = (self.region(region), region.clone());
            async move {
                let snapshot = publication.refresh().await?;
                // A sample can do without lost originals.
                let originals = snapshot.trees.originals.sound_runs(&publication.blobs).await?;
                let records = snapshot.manifest.count;
                Ok::<_, Error>(SampleSource {
                    region,
                    blobs: publication.blobs.clone(),
                    originals,
                    records,
                })
            }
        };
        futures::future::try_join_all(regions.iter().map(source)).await
    }

    async fn train_after(
        &self,
        last: &Tip<NewestEpoch>,
        sources: &[SampleSource],
    ) -> Result<Training> {
        let (shared, tuning) = (&self.shared, &self.shared.tuning);
        let records: u64 = sources.iter().map(|source| source.records).sum();
        let largest = sources.iter().max_by_key(|source| source.records);
        let Some(canary) = largest.filter(|_| records >= tuning.fewest_to_train.max(1)) else {
            return Ok(Training::TooFew { records, needed: tuning.fewest_to_train });
        };
        let (width, seed) =
            (shared.space.width(), u64::from_le_bytes(shared.context.host.random()));
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let cells = (records.div_ceil(tuning.cell_records) as usize).clamp(2, tuning.most_cells);
        let wanted = (cells * SAMPLES_PER_CELL).max(TRIAL_RECORDS).min(SAMPLE_BYTES / (4 * width));
        let mut sample = Vec::with_capacity(wanted.min(records as usize) * width);
        for source in sources {
            source
                .sample(shared, wanted as f64 / records as f64, &mut rng, &mut sample)
                .await
                .map_err(outlasted)?;
        }
        let mut trial = Vec::new();
        canary
            .sample(shared, TRIAL_RECORDS as f64 / canary.records as f64, &mut rng, &mut trial)
            .await
            .map_err(outlasted)?;
        if sample.is_empty() {
            return Ok(Training::TooFew { records, needed: tuning.fewest_to_train });
        }

        let old = shared.centroids(last.slot as u32).await?;
        let train = move || {
            let new = match &old {
                Some(old) if (cells * 2 / 3..=cells * 2).contains(&old.count()) => {
                    nudge(old, &sample, seed)
                }
                _ => Centroids::train(width, &sample, cells, seed),
            };
            (old.map_or(1.0, |old| worsening(&old, &new, [&trial, &sample])), new)
        };
        let (factor, new) = shared.offload(train).await;
        if factor > WORSE {
            return Ok(Training::Worse { canary: canary.region.clone(), factor });
        }

        let centres: &[u8] = bytemuck::cast_slice(new.centres());
        let epoch = Epoch {
            number: last.slot as u32 + 1,
            trained_unix_ms: shared.context.steady_unix_ms(),
            canary: canary.region.clone(),
            records,
            centres: Body::default().push([Bytes::copy_from_slice(centres)]),
        };
        // If another node has just trained one, that does as well.
        self.propose(last, epoch, centres.into()).await?;
        let newest = shared.epochs.refresh().await?;
        newest.state.0.clone().map(Training::Trained).ok_or_else(|| shared.epochs.contended())
    }
}

impl Shared {
    /// An epoch's centroids, if it has any and they can still be read. Without them, a region keeps
    /// its cells, and the next training starts afresh.
    pub async fn centroids(&self, epoch: u32) -> Result<Option<Centroids>> {
        let epoch = u64::from(epoch);
        if !(1..=self.epochs.refresh().await?.slot).contains(&epoch) {
            return Ok(None);
        }
        let read = async {
            let slot = self.epochs.read(epoch, epoch).await?.remove(0);
            self.epochs.pieces(&slot, &[slot.entry.centres]).await
        };
        let (width, centres) = match read.await {
            Err(Error::Gone(_)) => return Ok(None),
            Err(error @ Error::Damaged(_)) => {
                tracing::error!(%error, "an epoch is lost: run `cellsync retrain`");
                return Ok(None);
            }
            centres => (self.space.width(), centres?.remove(0)),
        };
        Ok(Some(self.offload(move || Centroids::new(width, floats(&centres))).await))
    }
}

impl SampleSource {
    /// Appends the points of about `share` of the records. It takes them a block at a time.
    async fn sample(
        &self,
        shared: &Shared,
        share: f64,
        rng: &mut ChaCha8Rng,
        sample: &mut Vec<f32>,
    ) -> Result<()> {
        let blocks = self.originals.block_ranges(&self.blobs).await?;
        let count = ((blocks.len() as f64 * share).ceil() as usize).min(blocks.len());
        let mut chosen = index::sample(rng, blocks.len(), count).into_vec();
        chosen.sort_unstable();
        for chosen in
            chosen.chunks(shared.tuning.batch_bytes.div_ceil(4 * shared.tuning.block_bytes))
        {
            let ranges = chosen.iter().map(|&block| blocks[block].clone()).collect();
            let (space, originals) =
                (shared.space.clone(), self.originals.read(&self.blobs, ranges).await?);
            let to_points = move || {
                let tasks = originals.par_chunks(POINTS_PER_TASK);
                tasks.map(|some| points_of(&space, some)).collect::<Result<Vec<_>>>()
            };
            sample.extend(shared.offload(to_points).await?.into_iter().flatten());
        }
        Ok(())
    }
}

/// A node that was paused may find its source collected. That is no fault of the request.
fn outlasted(error: Error) -> Error {
    match error {
        Error::Gone(cause) => Error::Unavailable(format!("training took too long: {cause}")),
        other => other,
    }
}

/// Moves `old` towards `sample`, so that most records keep their cells and the moves are small.
fn nudge(old: &Centroids, sample: &[f32], seed: u64) -> Centroids {
    let (new, leap) = (old.refine(sample, 1, seed), LEAP * distortion(old, sample));
    let nudged = (0..old.count()).flat_map(|number| {
        let pairs = old.centre(number).iter().zip(new.centre(number));
        let way: f32 = pairs.clone().map(|(from, to)| (to - from).powi(2)).sum();
        let share = if way < leap { DAMPING } else { 1.0 };
        pairs.map(move |(from, to)| from + share * (to - from))
    });
    Centroids::new(old.centre(0).len(), nudged.collect())
}

/// How much further records lie from the `new` centroids, by the trial that suffers least. One
/// region may well lose centroids to others that need them more.
fn worsening(old: &Centroids, new: &Centroids, trials: [&[f32]; 2]) -> f32 {
    if new.count() < old.count() {
        // With fewer cells, distances are bound to grow.
        return 1.0;
    }
    let factors = trials.map(|points| distortion(new, points) / distortion(old, points));
    // Most records may have lain on a centroid, and JSON has no infinity.
    factors[0].min(factors[1]).min(1e6)
}

/// The median squared distance of `points` to their nearest centres, which is never zero. A mean
/// would be swayed by one small cluster that gave its centre up to a crowded one.
fn distortion(centroids: &Centroids, points: &[f32]) -> f32 {
    let mut distances =
        Vec::from_iter(centroids.assign(points).into_iter().map(|nearest| nearest.1));
    distances.sort_by(f32::total_cmp);
    distances.get(distances.len() / 2).map_or(0.0, |&median| median).max(f32::MIN_POSITIVE)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIDTH: usize = 64;

    fn points_at(places: &[f32]) -> Vec<f32> {
        places.iter().flat_map(|&place| [place; WIDTH]).collect()
    }

    #[test]
    fn centroids_are_worse_only_if_no_trial_gains() {
        let centroids = |places| Centroids::new(WIDTH, points_at(places));
        let (old, new) = (centroids(&[0.0, 4.0]), centroids(&[2.0, 50.0]));
        let (canary, newcomers) = (points_at(&[0.5, 3.5, 4.5]), points_at(&[49.0, 51.0]));
        assert!(worsening(&old, &new, [&canary, &canary]) > WORSE);
        assert!(worsening(&old, &new, [&canary, &newcomers]) < 1.0);
        let copies = points_at(&[0.0; 3]);
        assert!((WORSE..f32::INFINITY).contains(&worsening(&old, &new, [&copies, &copies])));
    }
}
