//! Every file that anyone has saved, and who may be able to read it.

use std::collections::{BTreeMap, BTreeSet};

use cellsync::FileName;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::sim::Sim;

/// What is known of one file. No two have the same bytes.
#[derive(Clone)]
pub(crate) struct KnownFile {
    pub bytes: Vec<u8>,
    pub region: &'static str,
    /// The tablet that made it, unless the office did.
    pub maker: Option<String>,
    /// Whether the call that saved it has returned.
    pub is_saved: bool,
    /// Whether anything has been asked that would let the region's tablets read it.
    pub may_be_shared: bool,
}

#[derive(Default)]
pub(crate) struct FileModel {
    pub files: BTreeMap<FileName, KnownFile>,
    /// By tablet, the names whose wanting has returned.
    pub wanted: BTreeSet<(String, FileName)>,
}

impl FileModel {
    /// Makes up a file of at most `most_bytes`, which is about to be saved.
    pub fn invent(
        &mut self,
        sim: &Sim,
        most_bytes: u64,
        region: &'static str,
        maker: Option<String>,
        may_be_shared: bool,
    ) -> (FileName, Vec<u8>) {
        let most_bytes = if sim.chance(0.05) { most_bytes } else { 3000 };
        let mut bytes = vec![0; sim.range(16..most_bytes) as usize];
        ChaCha8Rng::seed_from_u64(sim.seed()).fill_bytes(&mut bytes);
        let file =
            KnownFile { bytes: bytes.clone(), region, maker, is_saved: false, may_be_shared };
        self.files.insert(FileName::of(&bytes), file);
        (FileName::of(&bytes), bytes)
    }

    pub fn file(&mut self, name: FileName) -> &mut KnownFile {
        self.files.get_mut(&name).expect("it was invented here")
    }
}
