//! Devices: their regions, their tokens, and the tokens that they used to have.

use cellsync_protocol::{Digest, Token, check_name};
use serde::{Deserialize, Serialize};

use super::{Control, Edit};
use crate::api::Enrolment;
use crate::{Error, Result};

/// The most regions that one device searches.
const MAX_DEVICE_REGIONS: usize = 64;
/// How many of a device's former tokens are remembered, besides any that are to be wiped.
const RETIRED_TOKENS: usize = 4;

/// An enrolled device.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Device {
    /// The hash of its token's secret, until that is revoked.
    pub secret: Option<Digest>,
    pub regions: Vec<String>,
    /// Every region that was ever its first. Captures made for one may still be waiting.
    write_regions: Vec<String>,
    /// The request that issued its token, which may be sent again if its answer is lost.
    issued_by: Digest,
}

/// A token that was revoked or replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RetiredToken {
    secret: Digest,
    /// Whether a tablet that shows it is ordered to erase its records.
    wipe: bool,
}

impl Device {
    pub fn is_revoked(&self) -> bool {
        self.secret.is_none()
    }

    pub fn reads(&self, region: &str) -> bool {
        self.regions.iter().any(|name| name == region)
    }

    pub fn writes(&self, region: &str) -> bool {
        self.write_regions.iter().any(|name| name == region)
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
            self.write_regions.push(regions[0].clone());
        }
        self.regions = regions.to_vec();
        Ok(())
    }
}

impl Control {
    pub fn device(&self, name: &str) -> Result<&Device> {
        let unknown = || Error::NotFound(format!("no device is enrolled as {name:?}"));
        self.devices.get(name).ok_or_else(unknown)
    }

    /// The device whose token this is, if it still works.
    pub fn holder(&self, token: &Token) -> Option<&Device> {
        let secret = Some(Digest::of(&token.secret));
        self.devices.get(&token.device).filter(|device| device.secret == secret)
    }

    /// Whether the device used to have the token whose secret has this hash.
    pub fn has_retired(&self, name: &str, secret: Digest) -> bool {
        self.retired(name).iter().any(|retired| retired.secret == secret)
    }

    /// Whether a tablet that shows `token` is to erase its records.
    pub fn orders_wipe(&self, token: &Token) -> bool {
        let secret = Digest::of(&token.secret);
        self.retired(&token.device).contains(&RetiredToken { secret, wipe: true })
    }

    /// Whether the device's last token was revoked with an order to wipe.
    pub fn is_to_be_wiped(&self, name: &str) -> bool {
        self.devices.get(name).is_some_and(Device::is_revoked)
            && self.retired(name).last().is_some_and(|retired| retired.wipe)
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
        if self.has_retired(name, Digest::of(secret)) {
            return Err(Error::Conflict(format!(
                "this request was answered before, and the token of {name} has been replaced since"
            )));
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

    pub fn reassign(&self, name: &str, regions: &[String]) -> Result<Vec<Edit>> {
        let mut device = self.device(name)?.clone();
        device.assign(regions)?;
        Ok(self.device_edit(name, device).into_iter().collect())
    }

    /// The edits that end a device's token. A `wipe` covers its former tokens too.
    pub fn revoke(&self, name: &str, wipe: bool) -> Result<Vec<Edit>> {
        let device = self.device(name)?;
        let revoked = Device { secret: None, ..device.clone() };
        if !wipe {
            return Ok(self.device_edit(name, revoked).into_iter().collect());
        }
        let secrets = self.retired(name).iter().map(|retired| retired.secret).chain(device.secret);
        let wiped: Vec<_> = secrets.map(|secret| RetiredToken { secret, wipe }).collect();
        if wiped.is_empty() {
            return Err(Error::Conflict(format!(
                "release 0.1.0 revoked {name} and kept no trace of its token, so it can't be wiped"
            )));
        }
        if wiped == self.retired(name) {
            return Ok(Vec::new());
        }
        Ok(vec![Edit::Device(name.into(), revoked), Edit::RetiredTokens(name.into(), wiped)])
    }

    /// The edits that give a device the token and regions that it has in a `lost` history. One that
    /// `was_edited` in this history since the two parted keeps its own, unless `lost` has ended them.
    pub(super) fn adopt_device(&self, lost: &Control, name: &str, was_edited: bool) -> Vec<Edit> {
        let theirs = &lost.devices[name];
        let device = match self.devices.get(name).filter(|_| was_edited) {
            Some(own) if own.secret.is_some_and(|secret| lost.has_retired(name, secret)) => {
                theirs.clone()
            }
            Some(own) if own.issued_by == theirs.issued_by && theirs.is_revoked() => {
                Device { secret: None, ..own.clone() }
            }
            Some(own) => own.clone(),
            None => theirs.clone(),
        };
        let is_new_wipe = |token: &&RetiredToken| token.wipe && !self.retired(name).contains(token);
        let wipes: Vec<_> = lost.retired(name).iter().filter(is_new_wipe).copied().collect();
        if wipes.is_empty() {
            return self.device_edit(name, device).into_iter().collect();
        }
        let tokens = [self.retired(name), &wipes].concat();
        vec![Edit::Device(name.into(), device), Edit::RetiredTokens(name.into(), tokens)]
    }

    pub(super) fn replace_device(&mut self, name: &str, device: &Device) {
        let old = self.devices.insert(name.into(), device.clone()).and_then(|old| old.secret);
        let Some(secret) = old.filter(|_| old != device.secret) else { return };
        let retired = self.retired_tokens.entry(name.into()).or_default();
        retired.push(RetiredToken { secret, wipe: false });
        if retired.iter().filter(|token| !token.wipe).count() > RETIRED_TOKENS {
            let oldest = retired.iter().position(|token| !token.wipe);
            retired.remove(oldest.expect("they were counted"));
        }
    }

    fn device_edit(&self, name: &str, device: Device) -> Option<Edit> {
        (self.devices.get(name) != Some(&device)).then(|| Edit::Device(name.into(), device))
    }

    fn retired(&self, name: &str) -> &[RetiredToken] {
        self.retired_tokens.get(name).map_or(&[], Vec::as_slice)
    }
}
