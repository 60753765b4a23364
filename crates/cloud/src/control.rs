//! The control log: the collection, which regions exist, devices and keys.
//!
//! Every request is checked against a fresh read of it, so a revocation needs no broadcast.

use cellsync_codec::Space;
use cellsync_protocol::{Collection, Digest, Token, check_name};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::api::{CollectionSettings, Enrolment, Role};
use crate::log::State;
use crate::{Error, Result};

/// The most regions that one device searches.
const MAX_DEVICE_REGIONS: usize = 64;
const MAX_MODEL_BYTES: usize = 256;

/// What the control log adds up to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Control {
    pub settings: CollectionSettings,
    /// Set by the first write or enrolment. From then on the settings can't change.
    collection_id: Option<u64>,
    pub regions: OrdSet<String>,
    pub devices: OrdMap<String, Device>,
    /// By the hash of the key. One that is revoked has no role, even where a node was started with it.
    pub keys: OrdMap<Digest, Option<Role>>,
}

/// An enrolled device.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Device {
    /// The hash of its token's secret, until that is revoked.
    secret: Option<Digest>,
    pub regions: Vec<String>,
    /// Every region that was ever its first. Captures made for one may still be waiting.
    homes: Vec<String>,
    /// The request that issued its token, which may be sent again if its answer is lost.
    issued_by: Digest,
}

/// One change to [`Control`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Edit {
    Settings(CollectionSettings),
    Fix { id: u64, dim: usize },
    Region(String),
    Device(String, Device),
    Key(Digest, Option<Role>),
}

impl State for Control {
    type Entry = Vec<Edit>;

    fn apply(&mut self, _slot: u64, edits: &Vec<Edit>) {
        for edit in edits {
            match edit {
                Edit::Settings(settings) => self.settings = settings.clone(),
                Edit::Fix { id, dim } => {
                    (self.collection_id, self.settings.dim) = (Some(*id), Some(*dim));
                }
                Edit::Region(name) => _ = self.regions.insert(name.clone()),
                Edit::Device(name, device) => _ = self.devices.insert(name.clone(), device.clone()),
                Edit::Key(hash, role) => _ = self.keys.insert(*hash, *role),
            }
        }
    }
}

impl Device {
    pub fn is_revoked(&self) -> bool {
        self.secret.is_none()
    }

    pub fn reads(&self, region: &str) -> bool {
        self.regions.iter().any(|name| name == region)
    }

    pub fn writes(&self, region: &str) -> bool {
        self.homes.iter().any(|name| name == region)
    }

    fn assign(&mut self, regions: &[String]) -> Result<()> {
        if !(1..=MAX_DEVICE_REGIONS).contains(&regions.len()) {
            return Err(Error::Invalid(format!("a device has 1 to {MAX_DEVICE_REGIONS} regions")));
        }
        for (at, region) in regions.iter().enumerate() {
            check_name(region).map_err(Error::invalid)?;
            if regions[..at].contains(region) {
                return Err(Error::Invalid(format!("the region {region} is named twice")));
            }
        }
        if !self.writes(&regions[0]) {
            self.homes.push(regions[0].clone());
        }
        self.regions = regions.to_vec();
        Ok(())
    }
}

impl Control {
    /// The collection, once it is fixed.
    pub fn collection(&self) -> Option<Collection> {
        self.collection_id.and_then(|id| self.draft(id, None))
    }

    /// The collection that a write of vectors with `dim` values would meet, or fix with `new_id`.
    pub fn draft(&self, new_id: u64, dim: Option<usize>) -> Option<Collection> {
        let CollectionSettings { metric, model, dtype, .. } = self.settings.clone();
        let (id, dim) = (self.collection_id.unwrap_or(new_id), self.settings.dim.or(dim)?);
        Some(Collection { id, dim, metric, model, dtype })
    }

    /// The device whose token this is, if it still works.
    pub fn holder(&self, token: &Token) -> Option<&Device> {
        let secret = Some(Digest::of(&token.secret));
        self.devices.get(&token.device).filter(|device| device.secret == secret)
    }

    /// The edit, if any, that gives the collection `settings`.
    pub fn configure(&self, settings: &CollectionSettings) -> Result<Option<Edit>> {
        if let Some(dim) = settings.dim {
            Space::new(dim, settings.metric, 0).map_err(Error::invalid)?;
        }
        if settings.model.as_ref().is_some_and(|model| model.len() > MAX_MODEL_BYTES) {
            return Err(Error::Invalid(format!("model may have {MAX_MODEL_BYTES} bytes at most")));
        }
        let dim = settings.dim.or(self.settings.dim);
        let settings = CollectionSettings { dim, ..settings.clone() };
        match self.collection_id {
            _ if settings == self.settings => Ok(None),
            None => Ok(Some(Edit::Settings(settings))),
            Some(_) => Err(self.in_use()),
        }
    }

    /// The edit, if any, that fixes the collection as a [`Control::draft`] that was checked against.
    pub fn fix(&self, draft: &Collection) -> Result<Option<Edit>> {
        let now = self.draft(draft.id, Some(draft.dim));
        if now.is_none_or(|now| Collection { id: draft.id, ..now } != *draft) {
            return Err(self.in_use());
        }
        Ok(self.collection_id.is_none().then_some(Edit::Fix { id: draft.id, dim: draft.dim }))
    }

    /// The edit that gives a device the token with `secret`, unless `request` has done so already.
    pub fn enroll(
        &self,
        asked: &Enrolment,
        secret: &[u8],
        request: Digest,
    ) -> Result<Option<Edit>> {
        let name = &asked.name;
        check_name(name).map_err(Error::invalid)?;
        let mut device = self.devices.get(name).cloned().unwrap_or_default();
        if device.issued_by == request {
            return Ok(None);
        }
        if !device.is_revoked() && !asked.replace {
            return Err(Error::Conflict(format!(
                "the device {name} is enrolled already: ask for a new token with --replace"
            )));
        }
        if !asked.regions.is_empty() || device.regions.is_empty() {
            device.assign(&asked.regions)?;
        }
        (device.secret, device.issued_by) = (Some(Digest::of(secret)), request);
        Ok(Some(Edit::Device(name.clone(), device)))
    }

    pub fn reassign(&self, name: &str, regions: &[String]) -> Result<Edit> {
        let mut device = self.device(name)?.clone();
        device.assign(regions)?;
        Ok(Edit::Device(name.into(), device))
    }

    pub fn revoke(&self, name: &str) -> Result<Edit> {
        Ok(Edit::Device(name.into(), Device { secret: None, ..self.device(name)?.clone() }))
    }

    fn device(&self, name: &str) -> Result<&Device> {
        let unknown = || Error::NotFound(format!("no device is enrolled as {name:?}"));
        self.devices.get(name).ok_or_else(unknown)
    }

    fn in_use(&self) -> Error {
        let settings = serde_json::to_string(&self.settings).expect("settings are plain values");
        Error::Conflict(format!(
            "the collection is in use as {settings}; other settings need another store prefix"
        ))
    }
}
