//! A small array that lives on the heap and is saved in chunks, only where it changed.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Result;
use crate::blob_store::{BlobId, BlobStore};

/// Cheap to clone: the first change to a clone copies it. It grows with default values as needed.
#[derive(Clone, Debug, Default)]
pub(super) struct Column<T, const KIND: u8> {
    values: Arc<Vec<T>>,
    unsaved: BTreeSet<usize>,
}

/// Values in a chunk.
const CHUNK: usize = 128;

impl<T, const KIND: u8> Deref for Column<T, KIND> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.values
    }
}

impl<T: Clone + Default + Serialize + DeserializeOwned, const KIND: u8> Column<T, KIND> {
    /// A damaged chunk gets default values, and clears `is_intact`.
    pub fn load(store: &BlobStore, is_intact: &mut bool) -> Self {
        let (mut values, mut unsaved) = (Vec::new(), BTreeSet::new());
        for (number, blob) in store.blobs(KIND) {
            let chunk = blob.checked().and_then(|bytes| postcard::from_bytes::<Vec<T>>(bytes).ok());
            if chunk.is_none() {
                unsaved.insert(number as usize);
            }
            values.resize(number as usize * CHUNK, T::default());
            values.extend(chunk.unwrap_or_default());
        }
        *is_intact &= unsaved.is_empty();
        Column { values: Arc::new(values), unsaved }
    }

    /// Adds default values until there are `len`.
    pub fn pad_to(&mut self, len: usize) {
        if self.len() < len {
            Arc::make_mut(&mut self.values).resize(len, T::default());
        }
    }

    pub fn at(&mut self, index: usize) -> &mut T {
        self.unsaved.insert(index / CHUNK);
        let values = Arc::make_mut(&mut self.values);
        if values.len() <= index {
            values.resize(index + 1, T::default());
        }
        &mut values[index]
    }

    /// Replaces every value, and has every chunk that the blob store holds saved again.
    pub fn reset(&mut self, values: Vec<T>) {
        self.unsaved.extend(0..self.len().max(values.len()).div_ceil(CHUNK));
        self.values = Arc::new(values);
    }

    pub fn save(&mut self, store: &mut BlobStore) -> Result<()> {
        for number in std::mem::take(&mut self.unsaved) {
            let id = BlobId { kind: KIND, number: number as u32 };
            match self.values.chunks(CHUNK).nth(number) {
                Some(chunk) => {
                    drop(store.put(id, &postcard::to_stdvec(chunk).expect("plain data"))?)
                }
                None => store.remove(id),
            }
        }
        Ok(())
    }
}
