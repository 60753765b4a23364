//! Devices: their regions, their tokens, and the tokens that they used to have.

use cellsync_admin::{Enrolment, check_regions};
use cellsync_protocol::{Digest, Token, check_name};
use serde::{Deserialize, Serialize};

use super::adopt::Decided;
use super::{Control, Edit};
use crate::{Error, Result};

/// Ends the secret of a token that was issued while no node ran that forgets retired ones.
const REMEMBERED: &[u8; 4] = b"kept";
/// Comes before that, with one byte that counts the tokens of its name which had been wiped by then.
const COUNTED: &[u8; 4] = b"wipe";
/// Stands for a device's tokens that older releases forgot: 0.1.0 kept none, and the next only four.
const FORGOTTEN: Digest = Digest([0; 16]);

/// An enrolled device.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Device {
    /// The hash of its token's secret, until that is revoked.
    pub secret: Option<Digest>,
    pub regions: Vec<String>,
    /// Every region that was ever its first. Captures made for one may still be waiting.
    write_regions: Vec<String>,
    /// The request that issued its token, which may be sent again if its answer is lost. It is
    /// [`disguised`] if the secret counts wipes.
    issued_by: Digest,
}

/// A token that was revoked or replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RetiredToken {
    secret: Digest,
    /// Whether a tablet that shows it is ordered to erase its records.
    wipe: bool,
}

/// How many tokens of its name had been wiped when a secret was issued. Release 0.3.0 doesn't say,
/// nor does 0.4.0 beside another release.
fn wiped_before(secret: &[u8]) -> Option<u8> {
    let (&count, rest) = secret.strip_suffix(REMEMBERED)?.split_last()?;
    rest.ends_with(COUNTED).then_some(count)
}

/// What release 0.4.0 logged in place of a request whose secret has a count.
fn disguised(request: Digest) -> Digest {
    Digest::of_value(&request)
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

    pub fn write_regions(&self) -> &[String] {
        &self.write_regions
    }

    fn assign(&mut self, regions: &[String]) -> Result<()> {
        check_regions(regions).map_err(Error::Invalid)?;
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
        let retired = |secret| self.retired(&token.device).iter().find(|old| old.secret == secret);
        if let Some(known) = retired(Digest::of(&token.secret)) {
            return known.wipe;
        }
        if self.holder(token).is_some() || self.collection_id != Some(token.collection.id) {
            return false;
        }
        if !token.secret.ends_with(REMEMBERED) {
            return !self.may_lack_tokens && retired(FORGOTTEN).is_some_and(|old| old.wipe);
        }
        // It was issued after the backup that this store was restored from. If it followed the wipe, its
        // tablet is the replacement, which may have the only copy of captures that were confirmed since.
        wiped_before(&token.secret).is_some_and(|count| count < self.wiped_tokens(&token.device))
    }

    fn wiped_tokens(&self, name: &str) -> u8 {
        let wiped = self.retired(name).iter().filter(|old| old.wipe && old.secret != FORGOTTEN);
        wiped.count().try_into().unwrap_or(u8::MAX)
    }

    /// The hash of the secret that a revoked device had last, if that is known.
    pub fn last_secret(&self, name: &str) -> Option<Digest> {
        self.retired(name).last().map(|last| last.secret).filter(|&secret| secret != FORGOTTEN)
    }

    /// The secret of a new token, made of one that was `derived` from its request. It keeps the marks
    /// that any earlier copy of the request got.
    pub fn secret_to_issue(&self, name: &str, derived: [u8; 32]) -> [u8; 32] {
        let ending_in = |marks: &[u8]| {
            let mut secret = derived;
            secret[derived.len() - marks.len()..].copy_from_slice(marks);
            secret
        };
        let counting = |count: u8| ending_in(&[&COUNTED[..], &[count], REMEMBERED].concat());
        let (wiped, tokens) = (self.wiped_tokens(name), self.tokens(name));
        let mut forms =
            [derived, ending_in(REMEMBERED)].into_iter().chain((0..=wiped).map(counting));
        let issued = forms.find(|form| {
            let secret = Digest::of(form);
            tokens.iter().any(|token| token.secret == secret)
        });
        issued.unwrap_or(counting(wiped))
    }

    /// Whether a device with a token reads `region`, or may upload to it.
    pub fn is_given_to_a_tablet(&self, region: &str) -> bool {
        self.devices.values().any(|it| !it.is_revoked() && (it.reads(region) || it.writes(region)))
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
        if [request, disguised(request)].contains(&device.issued_by) {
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
        device.secret = Some(Digest::of(secret));
        device.issued_by = request;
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
        let known = self.tokens(name).into_iter().map(|token| token.secret);
        let secrets = [FORGOTTEN].into_iter().chain(known.filter(|&secret| secret != FORGOTTEN));
        let wiped: Vec<_> = secrets.map(|secret| RetiredToken { secret, wipe }).collect();
        if wiped == self.retired(name) {
            return Ok(Vec::new());
        }
        Ok(vec![Edit::Device(name.into(), revoked), Edit::RetiredTokens(name.into(), wiped)])
    }

    /// The edits that end every token.
    pub fn revoke_all(&self) -> Vec<Edit> {
        let revoked = |(name, device): (&String, &Device)| {
            self.device_edit(name, Device { secret: None, ..device.clone() })
        };
        self.devices.iter().filter_map(revoked).collect()
    }

    /// The edits that give a device the token and regions that it has in a `lost` history. It keeps
    /// what was `decided` in this history since the two parted, but for a token that `lost` has ended.
    /// Either way it has had the tokens of both histories, and may upload where either let it.
    pub(super) fn adopt_device(&self, lost: &Control, name: &str, decided: Decided) -> Vec<Edit> {
        let (own, theirs) = (self.devices.get(name), &lost.devices[name]);
        let is_ended =
            |own: &Device| own.secret.is_some_and(|secret| lost.has_retired(name, secret));
        let kept = own.filter(|own| decided.token && !is_ended(own));
        let mut device = kept.unwrap_or(theirs).clone();
        device.regions.clone_from(&own.filter(|_| decided.regions).unwrap_or(theirs).regions);
        if device.issued_by == theirs.issued_by && theirs.is_revoked() {
            device.secret = None;
        }
        for region in own.into_iter().chain([theirs]).flat_map(|either| &either.write_regions) {
            if !device.writes(region) {
                device.write_regions.push(region.clone());
            }
        }

        // The history whose device it keeps has the latest token, which goes last.
        let (earlier, later) = if kept.is_some() { (lost, self) } else { (self, lost) };
        let (mut tokens, wipes_all) = (earlier.tokens(name), later.is_to_be_wiped(name));
        // A wipe here came after every lost token, though the name may have a new one by now.
        tokens.iter_mut().for_each(|token| token.wipe |= kept.is_some() && decided.wipe);
        for mut token in later.tokens(name) {
            token.wipe |= tokens.extract_if(.., |same| same.secret == token.secret).any(|t| t.wipe);
            tokens.push(token);
        }
        tokens.retain(|token| Some(token.secret) != device.secret);
        tokens.iter_mut().for_each(|token| token.wipe |= wipes_all);

        let mut after = self.clone();
        after.replace_device(name, &device);
        match after.retired(name) == tokens {
            true => self.device_edit(name, device).into_iter().collect(),
            false => {
                vec![Edit::Device(name.into(), device), Edit::RetiredTokens(name.into(), tokens)]
            }
        }
    }

    pub(super) fn replace_device(&mut self, name: &str, device: &Device) {
        let old = self.devices.insert(name.into(), device.clone()).and_then(|old| old.secret);
        if let Some(secret) = old.filter(|_| old != device.secret) {
            let retired = self.retired_tokens.entry(name.into()).or_default();
            retired.push(RetiredToken { secret, wipe: false });
        }
    }

    /// Every token that a device has had, oldest first, as if the working one were retired too.
    fn tokens(&self, name: &str) -> Vec<RetiredToken> {
        let working = self.devices.get(name).and_then(|device| device.secret);
        let working = working.map(|secret| RetiredToken { secret, wipe: false });
        self.retired(name).iter().copied().chain(working).collect()
    }

    fn device_edit(&self, name: &str, device: Device) -> Option<Edit> {
        (self.devices.get(name) != Some(&device)).then(|| Edit::Device(name.into(), device))
    }

    /// How many tokens a device has been given, counting one that works now in any case.
    pub fn tokens_of(&self, name: &str) -> usize {
        self.retired(name).len() + 1
    }

    fn retired(&self, name: &str) -> &[RetiredToken] {
        self.retired_tokens.get(name).map_or(&[], Vec::as_slice)
    }
}

#[cfg(test)]
mod tests {
    use cellsync_store::log::State;

    use super::*;
    use crate::control::Entry;

    fn apply(control: &mut Control, edits: Vec<Edit>) {
        control.apply(1, &Entry { edits, ..Entry::default() });
    }

    fn enroll(control: &mut Control, secret: u8, region: &str) {
        let asked = Enrolment {
            name: "t".into(),
            regions: vec![region.into()],
            replace: true,
            first: None,
        };
        let edit = control.enroll(&asked, &[secret], Digest::of(&[secret])).unwrap();
        apply(control, Vec::from_iter(edit));
    }

    #[test]
    fn a_restore_takes_over_every_token_and_region_of_a_device() {
        let decided = |token| Decided { token, ..Decided::default() };
        for (was_edited, working) in [(false, 3), (true, 4)] {
            let mut own = Control::default();
            enroll(&mut own, 0, "north");
            enroll(&mut own, 1, "north");
            let mut lost = own.clone();
            enroll(&mut lost, 2, "south");
            enroll(&mut lost, 3, "north");
            if was_edited {
                enroll(&mut own, 4, "west");
            }
            let edits = own.adopt_device(&lost, "t", decided(was_edited));
            apply(&mut own, edits);

            let device = &own.devices["t"];
            assert_eq!(device.secret, Some(Digest::of(&[working])));
            assert!(device.writes("south") && device.writes("west") == was_edited);
            assert!((0..working).all(|secret| own.has_retired("t", Digest::of(&[secret]))));
            assert_eq!(own.retired_tokens.values().flatten().count(), usize::from(working));
            assert!(
                own.adopt_device(&lost, "t", decided(true)).is_empty(),
                "a second restore changes it"
            );
        }
    }
}
