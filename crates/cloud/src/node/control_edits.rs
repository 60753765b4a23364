//! Appending to the control log.

use cellsync_region::verdicts::{Fate, Remembers, Verdict, refused_before, search};
use cellsync_region::{Author, Ticket};
use cellsync_store::log::ATTEMPTS;

use super::Cloud;
use crate::Result;
use crate::control::{Control, Edit, Entry, Subject};
use crate::requests::Attempt;

/// Why an entry was not appended.
enum Hold {
    /// The state may have forgotten the request's verdict.
    Unsearched,
    Settled(Fate),
}

impl Cloud {
    /// Logs the edits, if any, that `decide` makes of the newest control state, and returns the
    /// state that results.
    pub async fn edit(
        &self,
        author: Option<Author>,
        decide: impl Fn(&Control) -> Result<Vec<Edit>>,
    ) -> Result<Control> {
        let entry =
            |control: &Control| Ok(Entry { edits: decide(control)?, author, ..Entry::default() });
        Ok(self.append_for(author, None, entry).await?.0)
    }

    /// The same, unless another copy of the request has done so. Even a request that changes nothing
    /// is logged, or a late copy of it could undo what came after.
    pub async fn edit_once(
        &self,
        attempt: Attempt,
        decide: impl Fn(&Control) -> Result<Vec<Edit>>,
    ) -> Result<Control> {
        self.edit_subject(attempt, None, decide).await
    }

    /// The same for a request that decides a `subject`, which a lost history may have changed.
    pub async fn edit_subject(
        &self,
        Attempt { ticket, is_repeatable, .. }: Attempt,
        subject: Option<Subject>,
        decide: impl Fn(&Control) -> Result<Vec<Edit>>,
    ) -> Result<Control> {
        let (author, ticket) = (Some(ticket.author), is_repeatable.then_some(ticket));
        let verdict = ticket.map(|ticket| Verdict { request: ticket.request, version: Some(0) });
        let entry = |control: &Control| {
            let edits = control.keeping_moves(decide(control)?);
            Ok(Entry {
                regions_left: edits.iter().filter_map(|edit| regions_left(control, edit)).collect(),
                edits,
                author,
                verdict,
                deletion: None,
                confirmed_unix_ms: None,
                subject: subject.clone(),
            })
        };
        match self.append_for(author, ticket, entry).await? {
            (_, Some(Fate::Refused)) => Err(refused_before()),
            (control, _) => Ok(control),
        }
    }

    /// Logs that a request is refused, and says so, unless it has taken effect.
    pub async fn refuse_edit(&self, ticket: Ticket) -> Result<bool> {
        let verdict = Some(Verdict { request: ticket.request, version: None });
        let entry = |_: &Control| Ok(Entry { verdict, ..Entry::default() });
        Ok(!matches!(self.append_entry(Some(ticket), entry).await?.1, Some(Fate::Done(_))))
    }

    /// Returns the state that results, and the request's fate if another copy has settled that.
    pub(super) async fn append_entry(
        &self,
        ticket: Option<Ticket>,
        decide: impl Fn(&Control) -> Result<Entry>,
    ) -> Result<(Control, Option<Fate>)> {
        self.append_for(ticket.map(|ticket| ticket.author), ticket, decide).await
    }

    /// Each action has its own line, so that a revocation doesn't wait for a fleet's reassignments.
    async fn append_for(
        &self,
        author: Option<Author>,
        mut ticket: Option<Ticket>,
        decide: impl Fn(&Control) -> Result<Entry>,
    ) -> Result<(Control, Option<Fate>)> {
        for _ in 0..ATTEMPTS {
            let mut hold = None;
            let entry = |control: &Control| {
                hold = ticket.and_then(|ticket| self.hold_for(control, ticket));
                if hold.is_some() {
                    return Ok(None);
                }
                let entry = decide(control)?;
                if entry.edits.is_empty() && entry.deletion.is_none() && entry.subject.is_none() {
                    return Ok(entry.verdict.is_some().then_some(entry));
                }
                self.check_current_caller(control)?;
                // Any request may be the one that logs what a closed cloud has confirmed.
                if entry.confirmed_unix_ms.is_none() {
                    self.check_caller_against_pending()?;
                }
                Ok(Some(entry))
            };
            let look = || Box::pin(self.look_for_callers_revocation());
            let kind = author.map(|author| author.action as u8);
            let tip = self.control.update_after(kind, look, entry).await?;
            match (hold, &mut ticket) {
                (Some(Hold::Settled(fate)), _) => return Ok((tip.state.clone(), Some(fate))),
                (Some(Hold::Unsearched), Some(ticket)) => {
                    if let Some(fate) = search(&self.control, &tip, ticket).await? {
                        return Ok((tip.state.clone(), Some(fate)));
                    }
                }
                _ => return Ok((tip.state.clone(), None)),
            }
        }
        Err(self.control.contended())
    }

    fn hold_for(&self, control: &Control, ticket: Ticket) -> Option<Hold> {
        // It is at least the slot that `control` is from.
        let last_slot = self.control.seen().map_or(u64::MAX, |tip| tip.slot);
        let is_unsearched = ticket.since_slot < control.forgotten_slot(last_slot);
        let settled = control.recall(ticket.request).map(Hold::Settled);
        settled.or(is_unsearched.then_some(Hold::Unsearched))
    }
}

/// The device that an `edit` of `control` takes regions from, and those regions.
fn regions_left(control: &Control, edit: &Edit) -> Option<(String, Vec<String>)> {
    let Edit::Device(name, new) = edit else { return None };
    let mut left = control.devices.get(name)?.regions.clone();
    left.retain(|region| !new.reads(region));
    (!left.is_empty()).then(|| (name.clone(), left))
}
