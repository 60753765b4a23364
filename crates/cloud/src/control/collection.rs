//! The collection's settings, and the moment when they become fixed.

use cellsync_admin::CollectionSettings;
use cellsync_codec::{Metric, Space};
use cellsync_protocol::{Collection, Digest, Dtype};
use serde::{Deserialize, Serialize};

use super::{Control, Edit};
use crate::{Error, Result};

const MAX_MODEL_BYTES: usize = 256;

/// The settings that say what a vector is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Embedding {
    pub(super) dim: Option<usize>,
    metric: Metric,
    model: Option<String>,
    dtype: Dtype,
}

impl Control {
    pub fn settings(&self) -> CollectionSettings {
        let Embedding { dim, metric, model, dtype } = self.embedding.clone();
        CollectionSettings { dim, metric, model, dtype, captures: self.default_captures }
    }

    /// Whether nothing has a mode for captures yet, as no region, tablet or setting has been made.
    pub fn is_blank(&self) -> bool {
        self.collection_id.is_none() && self.regions.is_empty() && self.default_captures.is_none()
    }

    /// The collection, once it is fixed.
    pub fn collection(&self) -> Option<Collection> {
        self.collection_id.and_then(|id| self.collection_with(id, None))
    }

    /// The collection that a write of vectors with `dim` values would meet or fix. A new one's id
    /// follows from `seed` and its settings.
    pub fn proposed_collection(&self, seed: Digest, dim: Option<usize>) -> Option<Collection> {
        let draft = self.collection_with(0, dim)?;
        let new_id = || u64::from_le_bytes(Digest::of_value(&(seed, &draft)).0.as_chunks().0[0]);
        Some(Collection { id: self.collection_id.unwrap_or_else(new_id), ..draft })
    }

    fn collection_with(&self, id: u64, dim: Option<usize>) -> Option<Collection> {
        let Embedding { metric, model, dtype, .. } = self.embedding.clone();
        Some(Collection { id, dim: self.embedding.dim.or(dim)?, metric, model, dtype })
    }

    /// The edits that give the collection `settings`. An absent `dim` or `captures` stays as it is.
    pub fn configure(&self, settings: &CollectionSettings) -> Result<Vec<Edit>> {
        let CollectionSettings { dim, metric, model, dtype, captures } = settings.clone();
        if let Some(dim) = dim {
            Space::new(dim, metric, 0).map_err(Error::invalid)?;
        }
        if model.as_ref().is_some_and(|model| model.len() > MAX_MODEL_BYTES) {
            return Err(Error::Invalid(format!("model may have {MAX_MODEL_BYTES} bytes at most")));
        }
        let embedding = Embedding { dim: dim.or(self.embedding.dim), metric, model, dtype };
        let embedding = match self.collection_id {
            _ if embedding == self.embedding => None,
            None if (metric, dtype) == (Metric::L2, Dtype::F16) => {
                return Err(Error::invalid(
                    "dtype f16 can't go with metric l2, as it may make near vectors equal; use f32",
                ));
            }
            None => Some(Edit::Embedding(embedding)),
            Some(_) => return Err(self.in_use()),
        };
        let captures = captures.filter(|&mode| self.default_captures != Some(mode));
        Ok(embedding.into_iter().chain(captures.map(Edit::DefaultCaptures)).collect())
    }

    /// The edit, if any, that fixes the collection as `draft`, which a write was checked against.
    /// That comes from [`Control::proposed_collection`].
    pub fn fix(&self, draft: &Collection) -> Result<Option<Edit>> {
        if self.collection_with(draft.id, Some(draft.dim)).as_ref() != Some(draft) {
            return Err(self.in_use());
        }
        Ok(self.collection_id.is_none().then_some(Edit::Fix { id: draft.id, dim: draft.dim }))
    }

    fn in_use(&self) -> Error {
        let settings = serde_json::to_string(&self.embedding).expect("settings are plain values");
        Error::Conflict(format!(
            "the collection is in use as {settings}; other settings need another store prefix"
        ))
    }
}
