//! Trains the dictionaries that texts are compressed with, and chooses one for each page.
//!
//! Many pages would be lost with one, so each is stored twice, in different files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::text::{Dictionary, LEAST_COMPRESSED_BYTES};
use crate::Result;
use crate::blob_store::{BlobId, BlobStore, kind};

const COPIES: [u8; 2] = [kind::DICTIONARY, kind::SPARE_DICTIONARY];
const DICTIONARY_BYTES: usize = 16 << 10;
/// Training reads about this much text, and needs at least that much.
const MOST_SAMPLE_BYTES: usize = 256 << 10;
const LEAST_SAMPLE_BYTES: usize = 24 << 10;
/// Payloads change shape over the years, so one stripe in this many tries for a better dictionary.
const TRAIN_EVERY_STRIPES: u32 = 64;
/// A page tries this many of the newest dictionaries, on one text in that many.
const TRIED_DICTIONARIES: usize = 4;
const TRIAL_STRIDE: usize = 32;

/// Immutable once shared, and cheap to clone.
#[derive(Clone, Debug, Default)]
pub(super) struct Dictionaries(Arc<BTreeMap<u32, Arc<Dictionary>>>);

/// About how many bytes compression saves on each of many payloads like these.
pub fn mean_compression_saving(payloads: &[&[u8]]) -> usize {
    let (trained, tried) = payloads.split_at(payloads.len() / 2);
    let Some(dictionary) = Dictionaries::default().train(trained) else { return 0 };
    let compressed: usize = dictionary.compress(tried.iter().copied()).iter().map(Vec::len).sum();
    (tried.iter().map(|it| it.len()).sum::<usize>() - compressed) / tried.len()
}

impl Dictionaries {
    /// A damaged copy clears `is_intact`.
    pub fn load(store: &BlobStore, is_intact: &mut bool) -> Dictionaries {
        let mut all = BTreeMap::new();
        for (number, _) in store.blobs(kind::DICTIONARY) {
            let read = |kind| {
                let bytes =
                    store.blob(BlobId { kind, number })?.checked().map(|bytes| bytes.to_vec());
                *is_intact &= bytes.is_some();
                Dictionary::new(number, bytes?)
            };
            all.extend(COPIES.into_iter().find_map(read).map(|found| (number, Arc::new(found))));
        }
        Dictionaries(Arc::new(all))
    }

    pub fn get(&self, number: u32) -> Option<Arc<Dictionary>> {
        self.0.get(&number).cloned()
    }

    /// The one that suits a stripe's `texts` best, which may be a new one or its `former` one.
    pub fn choose(
        &mut self,
        stripe: u32,
        texts: &[&[u8]],
        former: Option<Arc<Dictionary>>,
        store: &mut BlobStore,
    ) -> Result<Option<Arc<Dictionary>>> {
        let long: Vec<_> =
            texts.iter().copied().filter(|text| text.len() >= LEAST_COMPRESSED_BYTES).collect();
        if long.is_empty() {
            return Ok(None);
        }
        let trial_bytes = |dictionary: &Dictionary| -> usize {
            dictionary
                .compress(long.iter().copied().step_by(TRIAL_STRIDE))
                .iter()
                .map(Vec::len)
                .sum()
        };
        let newest = self.0.values().rev().take(TRIED_DICTIONARIES).cloned();
        let mut known = Vec::from_iter(newest.chain(former));
        let is_due = known.is_empty() || stripe.is_multiple_of(TRAIN_EVERY_STRIPES);
        if known.len() == 1 && !is_due {
            return Ok(known.pop());
        }
        let tried = known.into_iter().map(|one| (trial_bytes(&one), one));
        let best = tried.min_by_key(|&(bytes, _)| bytes);
        // On a full disk, a page that is written again must only shrink.
        let trained = (is_due && store.may_grow()).then(|| self.train(&long)).flatten();
        let is_better =
            |new: &Dictionary| best.as_ref().is_none_or(|(old, _)| trial_bytes(new) * 10 < old * 9);
        let Some(new) = trained.filter(is_better).map(Arc::new) else {
            return Ok(best.map(|(_, dictionary)| dictionary));
        };
        for kind in COPIES {
            store.put(BlobId { kind, number: new.number }, &new.bytes)?;
        }
        Arc::make_mut(&mut self.0).insert(new.number, new.clone());
        Ok(Some(new))
    }

    /// It leaves out the texts that dictionaries are tried on.
    fn train(&self, texts: &[&[u8]]) -> Option<Dictionary> {
        let (mut sample, mut bytes) = (Vec::new(), 0);
        for &text in texts.chunks(TRIAL_STRIDE).flat_map(|some| &some[1..]) {
            if bytes < MOST_SAMPLE_BYTES {
                bytes += text.len();
                sample.push(text);
            }
        }
        if bytes < LEAST_SAMPLE_BYTES {
            return None;
        }
        let trained = zstd::dict::from_samples(&sample, DICTIONARY_BYTES.min(bytes / 8)).ok()?;
        Dictionary::new(self.0.keys().next_back().map_or(1, |last| last + 1), trained)
    }

    /// Forgets all but the `used` ones.
    pub fn retain(&mut self, used: &BTreeSet<u32>, store: &mut BlobStore) {
        let stored = store.blobs(kind::DICTIONARY).map(|(number, _)| number);
        for number in stored.filter(|number| !used.contains(number)).collect::<Vec<_>>() {
            COPIES.into_iter().for_each(|kind| store.remove(BlobId { kind, number }));
            Arc::make_mut(&mut self.0).remove(&number);
        }
    }

    /// Writes each damaged copy again.
    pub fn mend(&self, store: &mut BlobStore) -> Result<()> {
        for (&number, dictionary) in self.0.iter() {
            for id in COPIES.map(|kind| BlobId { kind, number }) {
                if !store.is_intact(id) {
                    store.put(id, &dictionary.bytes)?;
                }
            }
        }
        Ok(())
    }
}
