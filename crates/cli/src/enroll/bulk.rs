//! Enrols a roster in several requests, and loses no token. See journal/enrolling-in-bulk.md.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use cellsync_cloud::api::{Condition, Enrolment, Enrolments, Status};
use cellsync_cloud::{Client, ClientError};
use cellsync_host::Host;
use cellsync_protocol::Digest;
use cellsync_server::MAX_RECORDS;

use super::note_absent;
use super::token_file::{PendingFile, Request, TokenFile, Unfinished};
use crate::connect::ask;
use crate::console::{Progress, note, print};
use crate::input::Roster;

/// It fits nginx's default limit on a request's body.
const REQUEST_BYTES: usize = 1_000_000;
/// The statuses by which a node says that it has not enrolled the devices.
const REFUSALS: [u16; 4] = [400, 403, 409, 413];
const NAMES_SHOWN: usize = 5;

/// Enrols the devices of the roster at `path` that have no token in `out` yet.
pub async fn enroll(
    cloud: &Client,
    path: &Path,
    defaults: &Enrolment,
    out: &Path,
    dry_run: bool,
) -> Result<()> {
    let Roster { devices, other_columns } = Roster::read(path, defaults)
        .with_context(|| format!("cannot enrol the devices of {}", path.display()))?;
    if !other_columns.is_empty() {
        note(format_args!("these columns are not read: {other_columns:?}"));
    }
    let pending = PendingFile::lock(out)?;
    let (earlier, mut tokens) = (pending.read()?, TokenFile::read(out)?);
    if let Some(request) = &earlier.request {
        ensure!(!dry_run, "an earlier run was interrupted: finish it, without --dry-run");
        check_still_asked(request, &devices, &tokens, &pending)?;
        ask(send(cloud, request, &mut tokens)).await.with_context(|| {
            format!(
                "cannot finish the interrupted run, which needs the same cloud and admin key (to \
                 give up its last tokens, remove {})",
                pending.path.display()
            )
        })?;
    }

    let (saved, new): (Vec<_>, Vec<_>) = devices.into_iter().partition(|it| tokens.has(&it.name));
    // To pass over these would leave tokens working that the operator believes are replaced.
    ensure!(
        !defaults.replace || earlier.replace || saved.is_empty(),
        "{} has tokens of these devices from an earlier run: give another --out for their new ones",
        out.display()
    );
    let status = ask(cloud.status()).await?;
    check_devices(&status, &saved, &new, out)?;
    check_region_names(&status, &new)?;
    if !dry_run {
        enroll_new(cloud, &new, earlier.replace, &pending, &mut tokens).await?;
    }
    print(format_args!(
        "{} {} devices; {} others had their tokens in {} already",
        if dry_run { "would enrol" } else { "enrolled" },
        new.len(),
        saved.len(),
        out.display()
    ))
}

/// An earlier run's request may never have taken effect, so only a run that asks the same may send it.
fn check_still_asked(
    request: &Request,
    asked: &[Enrolment],
    tokens: &TokenFile,
    pending: &PendingFile,
) -> Result<()> {
    let Enrolments { devices } = serde_json::from_str(&request.body)?;
    let as_text = |device: &Enrolment| serde_json::to_string(device).ok();
    let asked = BTreeSet::from_iter(asked.iter().map(as_text));
    let differs = |it: &Enrolment| !tokens.has(&it.name) && !asked.contains(&as_text(it));
    let Some(names) = names_of(&devices, differs) else { return Ok(()) };
    bail!(
        "an earlier run was interrupted, and had other rows or options for {names}: repeat it as it \
         was, or remove {} to give up any tokens that it was issued",
        pending.path.display()
    )
}

/// `has_replaced` says whether an unfinished run has replaced tokens already.
async fn enroll_new(
    cloud: &Client,
    mut devices: &[Enrolment],
    mut has_replaced: bool,
    pending: &PendingFile,
    tokens: &mut TokenFile,
) -> Result<()> {
    let progress = Progress::counting("enrolling", "devices", Some(devices.len() as u64));
    while let Some(&Enrolment { replace, .. }) = devices.first() {
        let batch;
        (batch, devices) = devices.split_at(batch_len(devices)?);
        let body = serde_json::to_string(&Enrolments { devices: batch.to_vec() })?;
        let request = Request { key: Digest(Host::real().random()).to_string(), body };
        pending.write(&Unfinished { replace, request: Some(request.clone()) })?;
        if let Err(error) = send(cloud, &request, tokens).await {
            // Under the same key, the cloud would repeat its refusal after the cause is put right.
            let refusal = error.downcast_ref::<ClientError>().filter(|it| !it.is_foreign());
            let status = refusal.and_then(ClientError::status);
            if status.is_some_and(|status| REFUSALS.contains(&status.as_u16())) {
                match has_replaced {
                    true => pending.write(&Unfinished { replace, request: None })?,
                    false => pending.clear()?,
                }
            }
            let left = batch.len() + devices.len();
            return Err(
                error.context(format!("{left} devices are left, for a repeat of this command"))
            );
        }
        has_replaced |= replace;
        progress.advance(batch.len() as u64);
    }
    pending.clear()
}

/// How many of the first `devices` go in one request.
fn batch_len(devices: &[Enrolment]) -> Result<usize> {
    let mut bytes = 0;
    for (count, device) in devices.iter().enumerate() {
        bytes += serde_json::to_vec(device)?.len() + 1;
        if count == MAX_RECORDS || bytes > REQUEST_BYTES {
            return Ok(count);
        }
    }
    Ok(devices.len())
}

/// Sends a request and saves its tokens, unless they are saved already.
async fn send(cloud: &Client, request: &Request, tokens: &mut TokenFile) -> Result<()> {
    let Enrolments { devices } = serde_json::from_str(&request.body)?;
    if devices.iter().all(|device| tokens.has(&device.name)) {
        return Ok(());
    }
    let issued = cloud.enroll_repeatably(&request.key, request.body.clone()).await?;
    ensure!(issued.len() == devices.len(), "the cloud did not give one token for each device");
    let saved = tokens.add(devices.into_iter().map(|device| device.name).zip(issued));
    saved.with_context(|| format!("cannot write {}", tokens.path.display()))
}

/// Compares the roster's devices with the cloud's. Those that are `saved` have a token in `out`.
fn check_devices(
    status: &Status,
    saved: &[Enrolment],
    new: &[Enrolment],
    out: &Path,
) -> Result<()> {
    let enrolled: HashMap<_, _> = status.devices.iter().map(|it| (&it.name, it)).collect();
    let has_token = |device: &Enrolment| {
        enrolled.get(&device.name).is_some_and(|it| it.condition != Condition::Revoked)
    };
    let out = out.display();
    if let Some(names) = names_of(saved, |device| !enrolled.contains_key(&device.name)) {
        bail!("{out} has tokens for {names}, which this cloud doesn't know: give another --out");
    }
    if let Some(names) = names_of(new, |device| !device.replace && has_token(device)) {
        bail!(
            "some devices are enrolled already, and have no token in {out}: {names}. Take them out \
             of the file, or ask for new tokens with --replace"
        );
    }
    if let Some(names) = names_of(saved, |device| !has_token(device)) {
        note(format_args!("these stay revoked, so their tokens in {out} don't work: {names}"));
    }
    let is_moved =
        |it: &Enrolment| !it.regions.is_empty() && enrolled[&it.name].regions != it.regions;
    if let Some(names) = names_of(saved, is_moved) {
        note(format_args!("these keep other regions than the file's, until `reassign`: {names}"));
    }
    Ok(())
}

/// Refuses a region that doesn't exist if the cloud would, or if only its case tells it from one.
fn check_region_names(status: &Status, new: &[Enrolment]) -> Result<()> {
    let existing = BTreeSet::from_iter(status.regions.iter().map(|region| &region.name));
    let assigned: HashMap<_, _> = status.devices.iter().map(|it| (&it.name, &it.regions)).collect();
    let mut absent = BTreeSet::new();
    for Enrolment { name, regions, .. } in new {
        for region in regions.iter().filter(|region| !existing.contains(region)) {
            ensure!(
                assigned.get(name).is_none_or(|old| old.contains(region)),
                "there is no region {region} to move {name} to"
            );
            absent.insert(region);
        }
    }
    for region in absent {
        match existing.iter().find(|other| other.eq_ignore_ascii_case(region)) {
            Some(other) => bail!("there is no region {region}, but there is {other}: spell it so"),
            None => note_absent(region),
        }
    }
    Ok(())
}

/// The first few names of the devices that `is_meant` selects, if it selects any.
fn names_of(devices: &[Enrolment], is_meant: impl Fn(&Enrolment) -> bool) -> Option<String> {
    let mut names = devices.iter().filter(|device| is_meant(device)).map(|device| &device.name[..]);
    let shown = Vec::from_iter(names.by_ref().take(NAMES_SHOWN)).join(", ");
    match names.count() {
        0 => Some(shown).filter(|shown| !shown.is_empty()),
        more => Some(format!("{shown} and {more} more")),
    }
}
