//! Promotions, which race the deletes of their captures.
//!
//! A promotion takes effect before the next write to its id, or never. So it has a certain place
//! among that id's writes, straight after the capture, though its place in the log is unknown.

use anyhow::{Result, ensure};

use super::{Batch, Mode, Model, Tag};

/// The promotion of one id that is on its way.
pub(crate) struct Promotion {
    pub id: String,
    tag: Tag,
    batch: Batch,
    /// The cloud had confirmed that it holds the capture.
    was_held: bool,
}

impl Model {
    /// The ids of captures that may be held, and that nothing but deletes has followed.
    pub fn promotable(&self) -> Vec<&str> {
        let ids = self.writes.keys().filter(|id| !self.being_promoted.contains(*id));
        ids.filter(|id| self.last_capture(id).is_some()).map(String::as_str).collect()
    }

    /// Its place among the id's writes, or that of the last rollback to have made it live again. There
    /// is none if an earlier capture could be promoted instead.
    fn last_capture(&self, id: &str) -> Option<(usize, Batch, Tag)> {
        let mut writes = self.writes[id].iter().enumerate().rev();
        let (place, batch, tag) =
            writes.find_map(|(place, &(batch, tag))| Some((place, batch, tag?)))?;
        let outcome = &self.outcomes[batch.0];
        let writes = &self.writes[id];
        let rollback =
            writes.iter().rposition(|it| self.uncovered_by(it.0, id).contains(&(batch, Some(tag))));
        (outcome.mode != Mode::Shares && (place == 0 || outcome.is_settled())).then_some((
            rollback.unwrap_or(place),
            batch,
            tag,
        ))
    }

    /// Records that the back office is about to promote one of [`Model::promotable`].
    pub fn promoting(&mut self, id: &str) -> Promotion {
        let (place, capture, tag) = self.last_capture(id).expect("it is promotable");
        let is_live = self.outcomes[self.writes[id][place].0.0].is_settled();
        let was_held = self.mode == Mode::Holds && self.outcomes[capture.0].confirmed && is_live;
        let batch = self.open(None, Mode::Shares);
        self.writes.entry(id.into()).or_default().insert(place + 1, (batch, Some(tag)));
        self.being_promoted.insert(id.into());
        Promotion { id: id.into(), tag, batch, was_held }
    }

    /// Whether a promotion may yet find a new capture under `id`.
    pub fn is_being_promoted(&self, id: &str) -> bool {
        self.being_promoted.contains(id)
    }

    pub fn promoted(&mut self, promotion: Promotion, version: u64) -> Result<()> {
        self.being_promoted.remove(&promotion.id);
        self.answered(promotion.batch, version)
    }

    /// The cloud skipped the id, which needs a reason. Returns whether that can be a later write.
    pub fn skipped(&mut self, promotion: Promotion) -> Result<bool> {
        let Promotion { ref id, tag, batch, was_held } = promotion;
        let is_followed = self.writes[id].last() != Some(&(batch, Some(tag)));
        let is_excused = is_followed || !was_held || self.may_have_expired.contains(&tag);
        ensure!(is_excused, "a promotion skipped {id}, which is held");
        self.refused_promotion(promotion).map(|()| is_followed)
    }

    pub fn refused_promotion(&mut self, promotion: Promotion) -> Result<()> {
        self.being_promoted.remove(&promotion.id);
        self.refused(promotion.batch)
    }
}
