//! Copying admin writes into the audit from the logs that hold them, and reading it.

use std::collections::BTreeMap;

use cellsync_admin::{Action, Audit, AuditEntry};
use cellsync_protocol::Digest;
use cellsync_region::KeyId;
use cellsync_store::context::Moment;
use cellsync_store::log::{ATTEMPTS, Body, State, Tip};
use chrono::DateTime;
use futures::{StreamExt, TryStreamExt, stream};

use super::Cloud;
use super::closure::Scratch;
use crate::audit::{AuditLog, Copied, Cursor, Event, Round};
use crate::control::{Control, Edit, Entry, Subject};
use crate::{Error, Result};

const PARALLEL_REGIONS: usize = 32;
const CONTROL_SLOTS_AT_ONCE: u64 = 16;

impl Cloud {
    /// A page of the audit, which covers every write that was confirmed before this call.
    pub async fn audit_page(&self, after: Cursor, limit: usize) -> Result<Audit> {
        if self.control.refresh().await?.state.restored_version() > 0 {
            after.check_names_history()?;
        }
        let scratch = self.scratch();
        let audit = scratch.as_ref().map_or(&self.audit, |scratch| &scratch.audit);
        let (mut events, mut next) = audit.page(after, limit).await?;
        if events.len() < limit {
            match &scratch {
                Some(scratch) => self.update_scratch_audit(scratch).await?,
                None => self.update_audit().await?,
            }
            (events, next) = audit.page(after, limit).await?;
        }
        let control = &self.control.refresh().await?.state;
        let entries = events.into_iter().map(|event| entry(event, control)).collect();
        Ok(Audit { entries, next: next.to_string() })
    }

    /// Copies every write of a closed cloud, and also its revocations, which no log has yet.
    async fn update_scratch_audit(&self, scratch: &Scratch) -> Result<()> {
        let mut audited = scratch.audited.lock().await;
        let control = &self.control.refresh().await?.state;
        let mut pending = self.pending_entries(control);
        pending.retain(|(request, _)| !audited.contains(request));
        let now = self.context.now();
        let events =
            Vec::from_iter(pending.iter().flat_map(|(_, it)| control_events(it, now, control)));
        self.copy_to_audit(&scratch.audit, events).await?;
        audited.extend(pending.into_iter().map(|(request, _)| request));
        Ok(())
    }

    /// Makes the audit start from here, if the store has none. Finding the admin writes among all
    /// that 0.1.0 has logged would mean reading every slot.
    pub async fn begin_audit(&self) -> Result<()> {
        let log = &self.audit.log;
        let Some(tip) = skipping_damage(log.refresh().await)? else { return Ok(()) };
        if tip.slot > 0 {
            return Ok(());
        }
        let control = self.control.refresh().await?;
        let slot_of = |region: String| async move {
            let head = skipping_damage(self.region(&region).head().await)?;
            Ok::<_, Error>((region, head.map_or(0, |head| head.slot)))
        };
        let regions = stream::iter(Vec::from_iter(control.state.regions.iter().cloned()));
        let region_slots = regions.map(slot_of).buffered(PARALLEL_REGIONS).try_collect().await?;
        let first = Round { control_slot: control.slot, region_slots, ..Round::default() };
        log.append(&Default::default(), first, Body::default()).await.map(drop)
    }

    /// Copies every write that was confirmed before this call, unless the cloud is closed.
    pub async fn update_audit(&self) -> Result<()> {
        match self.awaits_lost_objects() {
            true => Ok(()),
            false => self.audit.copying.run(|| self.copy_to_audit(&self.audit, Vec::new())).await,
        }
    }

    /// The same before logs are collected. A damaged audit must not keep records from being erased.
    pub async fn update_audit_unless_damaged(&self) -> Result<()> {
        skipping_damage(self.update_audit().await).map(drop)
    }

    /// Lists the writes that a `lost` store's audit has or would have, and that this one would not.
    /// Those are the writes with no slot, and those whose slots a restore couldn't graft.
    /// It returns a fault if a slot of that audit can't be read, as no other log has the former.
    pub(super) async fn adopt_audit(&self, lost: &Cloud) -> Result<Option<String>> {
        let Some((missing, fault)) = self.audit_events_only_in(lost).await? else {
            return Ok(None);
        };
        self.update_audit_for_restore(missing).await?;
        Ok(fault
            .map(|fault| format!("its audit may lack entries, since in the lost store {fault}")))
    }

    /// Lists the writes that only a `backup`'s audit has, and counts them. Their slots can't be put back
    /// once the store has given those numbers to others.
    pub(super) async fn take_lost_audit_entries(&self, backup: &Cloud) -> Result<usize> {
        let (missing, _) = self.audit_events_only_in(backup).await?.unwrap_or_default();
        let count = missing.len();
        if count > 0 {
            self.update_audit_for_restore(missing).await?;
        }
        Ok(count)
    }

    /// Whether the audit has or would have all that a `backup`'s has.
    pub(super) async fn has_audit_of(&self, backup: &Cloud) -> Result<bool> {
        let compared = self.audit_events_only_in(backup).await?;
        Ok(compared.is_some_and(|(missing, fault)| missing.is_empty() && fault.is_none()))
    }

    /// What only a `lost` store's audit has or would have, and the first damage in that. There is no
    /// answer if this store's audit can't be read.
    async fn audit_events_only_in(
        &self,
        lost: &Cloud,
    ) -> Result<Option<(Vec<Event>, Option<Error>)>> {
        let parting = self.audit.log.compare(&lost.audit.log).await;
        let Some(parting) = skipping_damage(parting)? else { return Ok(None) };
        let common = parting.common.unwrap_or(0);
        let (mut missing, fault) = lost.events_after(common, &parting.tip).await?;
        let name = |it: &Event| {
            Digest::of_value(&(
                it.at.unix_ms,
                it.key,
                it.action,
                &it.subject,
                it.region.as_ref().filter(|_| it.subject.is_none()),
            ))
        };
        let mut own = BTreeMap::<Digest, isize>::new();
        for event in self.events_after(common, &*self.audit.log.refresh().await?).await?.0 {
            *own.entry(name(&event)).or_default() += 1;
        }
        missing.retain(|event| {
            let left = own.entry(name(event)).or_default();
            *left -= 1;
            *left < 0
        });
        Ok(Some((missing, parting.fault.or(fault))))
    }

    /// Copies every write, together with `more`, though the cloud may be closed.
    pub(super) async fn update_audit_for_restore(&self, more: Vec<Event>) -> Result<()> {
        skipping_damage(self.copy_to_audit(&self.audit, more).await).map(drop)
    }

    /// What can be read of the audit after the slot `after`, and of all that its `tip` has yet to copy.
    /// It writes nothing, and also returns the first damage among those slots.
    async fn events_after(
        &self,
        after: u64,
        tip: &Tip<Copied>,
    ) -> Result<(Vec<Event>, Option<Error>)> {
        let mut fault = None;
        let (log, mut copied, mut events) = (&self.audit.log, tip.state.clone(), Vec::new());
        for number in (after + 1).max(log.floor().await?)..=tip.slot {
            match log.read(number, number).await {
                Err(error @ Error::Damaged(_)) => _ = fault.get_or_insert(error),
                slots => events.extend(slots?.iter().flat_map(|slot| slot.entry.whole_events())),
            }
        }
        let notes = self.audit.new_notes(&self.audit.note_names().await?, &copied).await?;
        events.extend(notes.into_iter().map(|(_, event)| event));
        // An audit that has not begun would start from here.
        let mut is_over = tip.slot == 0;
        while !is_over
            && let Some((round, is_whole)) = skipping_damage(self.logged_since(&copied).await)?
        {
            copied.apply(tip.slot, &round);
            events.extend(round.events);
            is_over = is_whole;
        }
        Ok((events, fault))
    }

    async fn copy_to_audit(&self, audit: &AuditLog, mut more: Vec<Event>) -> Result<()> {
        let mut lost_races = 0;
        while lost_races < ATTEMPTS {
            let (tip, names) = (audit.log.refresh().await?, audit.note_names().await?);
            let (mut round, is_whole) = self.logged_since(&tip.state).await?;
            let (notes, events): (_, Vec<_>) =
                audit.new_notes(&names, &tip.state).await?.into_iter().unzip();
            round.notes = notes;
            round.events.extend(events.into_iter().chain(more.clone()));
            round.finish();
            let is_empty = round.events.is_empty() && is_whole;
            if !is_empty && audit.log.append(&tip, round, Body::default()).await?.is_none() {
                lost_races += 1;
                continue;
            }
            more.clear();
            audit.remove_notes(&names).await?;
            if is_whole {
                return Ok(());
            }
        }
        Err(audit.log.contended())
    }

    /// The writes in the control log and the regions' logs, and whether that is all of them.
    async fn logged_since(&self, copied: &Copied) -> Result<(Round, bool)> {
        let control = self.control.refresh().await?;
        let mut round = Round { control_slot: control.slot, ..Round::default() };
        let first = (copied.control_slot + 1).max(self.control.floor().await?);
        for start in (first..=control.slot).step_by(CONTROL_SLOTS_AT_ONCE as usize) {
            let last = control.slot.min(start + CONTROL_SLOTS_AT_ONCE - 1);
            for slot in self.control.read(start, last).await? {
                round.events.extend(control_events(&slot.entry, slot.moment(), &control.state));
            }
        }
        let read = |region: String| async move {
            let after = copied.region_slots.get(&region).copied().unwrap_or(0);
            let found = skipping_damage(self.region(&region).admin_writes(after).await)?;
            Ok::<_, Error>(
                found.filter(|found| found.through != after).map(|found| (region, found)),
            )
        };
        let regions = stream::iter(Vec::from_iter(control.state.regions.iter().cloned()));
        let regions: Vec<_> = regions.map(read).buffered(PARALLEL_REGIONS).try_collect().await?;
        let mut is_whole = true;
        for (region, found) in regions.into_iter().flatten() {
            round.events.extend(found.writes.into_iter().map(|(at, author)| Event {
                at,
                key: author.key,
                action: author.action,
                region: Some(region.clone()),
                subject: None,
                other_regions: Vec::new(),
            }));
            round.region_slots.push((region, found.through));
            is_whole &= found.is_whole;
        }
        Ok((round, is_whole))
    }
}

/// One event for each device and key that a slot edits, and one for the collection's settings.
fn control_events(entry: &Entry, logged: Moment, newest: &Control) -> Vec<Event> {
    let Entry { edits, author, subject, regions_left, .. } = entry;
    let event = |action_in_0_1_0, regions: &[String], subject| Event {
        at: Moment { unix_ms: entry.confirmed_unix_ms.unwrap_or(logged.unix_ms), ..logged },
        key: author.map(|author| author.key).unwrap_or_default(),
        action: author.map_or(action_in_0_1_0, |author| author.action),
        region: regions.first().cloned(),
        other_regions: regions.iter().skip(1).cloned().collect(),
        subject,
    };
    let of_edit = |edit: &Edit| match edit {
        Edit::Device(name, device) => {
            let action = if device.is_revoked() { Action::Revoke } else { Action::SetDevice };
            let left = regions_left.get(name).map_or(&[][..], Vec::as_slice);
            Some(event(action, &[&device.regions[..], left].concat(), Some(name.clone())))
        }
        Edit::Key(hash, role) => {
            let action = if role.is_some() { Action::CreateKey } else { Action::RevokeKey };
            Some(event(action, &[], Some(KeyId::of_hash(*hash).to_string())))
        }
        _ => None,
    };
    let is_setting = |edit: &Edit| matches!(edit, Edit::Embedding(_) | Edit::DefaultCaptures(_));
    // A new cloud's mode is nobody's write.
    let is_beginning = author.is_none() && matches!(edits.first(), Some(Edit::History(_)));
    let settings = (edits.iter().any(is_setting) && !is_beginning)
        .then(|| event(Action::SetCollection, &[], None));
    // It has changed only how the device gets its regions.
    let reassignment = match subject {
        Some(Subject::Assignment(name))
            if !edits.is_empty() && edits.iter().all(|it| it.device().is_none()) =>
        {
            newest
                .devices
                .get(name)
                .map(|it| event(Action::Reassign, &it.regions, Some(name.clone())))
        }
        _ => None,
    };
    edits.iter().filter_map(of_edit).chain(settings).chain(reassignment).collect()
}

fn entry(
    Event { at, key, action, region, subject, other_regions }: Event,
    control: &Control,
) -> AuditEntry {
    let key_id = (key != KeyId::default()).then(|| key.to_string());
    let is_about_key = matches!(action, Action::CreateKey | Action::RevokeKey);
    let named =
        subject.as_ref().filter(|_| is_about_key).and_then(|id| control.key_name(id.parse().ok()?));
    let subject = named.cloned().or(subject);
    AuditEntry {
        time: DateTime::from_timestamp_millis(at.unix_ms as i64).unwrap_or_default(),
        key: control.key_name(key).cloned().or(key_id.clone()),
        key_id,
        action,
        region,
        other_regions,
        subject,
    }
}

/// Damage is for `verify` to report. One damaged log mustn't stop the audit of the others.
fn skipping_damage<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error @ Error::Damaged(_)) => {
            tracing::error!(%error, "the audit skips a damaged log");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
