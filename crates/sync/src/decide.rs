//! What to do about a region, given where it stands and what the cloud has said. Nothing here does IO.

use std::collections::BTreeSet;

use cellsync_protocol::v2::{self, Health, Poll, PollReply, Witness};
use cellsync_protocol::{
    Held, Manifest, Next, Route, Step, WipeOrder, WireError, check_name, open,
};

use crate::reply::STALE;

/// Fewer records arrive in seconds, and aren't worth going without a version for. It takes so many
/// for each one that the version has.
const FEWEST_FOR_FIRST_DOWNLOAD: u64 = 1000;

/// Where a region's downloads stand.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cursor {
    /// The version that it holds, once its first download is complete.
    pub manifest: Option<Manifest>,
    /// Whether it has lost records of that version.
    pub is_damaged: bool,
    /// The version up to which it has applied its receipts.
    pub receipts_through: u64,
    /// The last manifest that came with them, if that is known. It outlives the replica.
    pub receipts_of: Option<Held>,
    /// Whether it must read all its receipts again, as in a new history.
    pub rereads: bool,
    /// Stands for the adds that are confirmed by now. A sync only passes it on to
    /// [`Region::settle`](crate::Region::settle), once a later poll has found the region in step.
    pub confirmed: u64,
    /// A step that was begun and not finished, even before a restart.
    pub pending: Option<Step>,
}

/// What a poll's reply calls for.
#[derive(Clone, Debug, PartialEq)]
pub enum Decision {
    /// The region is at the head.
    InStep,
    /// Take this step.
    Step(Step),
    /// Ask again soon. A sync must reach `head`, if that is known to be beyond the region's version.
    Wait { head: Option<u64> },
    /// Keep what the region has, and report that the cloud has lost history.
    Forked,
}

impl Cursor {
    pub(crate) fn poll(&self, nonce: [u8; 8], health: Health, witnesses: Vec<Witness>) -> Poll {
        let held_version = self.manifest.as_ref().map_or(0, |manifest| manifest.version);
        let needs_vouching = ![0, held_version].contains(&self.receipts_through);
        Poll {
            nonce,
            holds: self.manifest.as_ref().map(Manifest::held),
            damaged: self.is_damaged,
            receipts_through: self.receipts_through,
            witnesses,
            health,
            receipts_of: self.receipts_of.filter(|_| needs_vouching),
            asks_last_write: Some(true),
        }
    }

    /// Whether the region holds next to nothing, and should give up its version to get `target` by a
    /// first download, which is searched as it comes.
    pub fn should_start_over(&self, target: &Manifest) -> bool {
        self.manifest.as_ref().is_some_and(|held| {
            held.version < target.version
                && target.count / FEWEST_FOR_FIRST_DOWNLOAD >= held.count.max(1)
        })
    }

    /// The step to finish before any poll.
    pub(crate) fn unfinished_step(&self) -> Option<Step> {
        let mut step = self.pending.clone()?;
        // The region may have gained or lost receipts since the cloud named this step.
        step.restored = (step.restored || self.rereads) && self.may_reread_with(&step);
        let lacks_some = self.receipts_through < step.target.version;
        step.receipts_after =
            if step.restored { Some(0) } else { lacks_some.then_some(self.receipts_through) };
        Some(step)
    }

    /// Whether the receipts of `step` may replace all earlier ones. Those of an earlier version
    /// would have the device name that version, and show what it has since seen deleted.
    fn may_reread_with(&self, step: &Step) -> bool {
        step.target.version >= self.receipts_through
    }

    /// Whether the cloud has called the pending step off, or most of the records that it adds are
    /// gone again.
    pub(crate) fn is_overtaken_by(&self, next: &Next) -> bool {
        let (Some(pending), Next::Step(next)) = (&self.pending, next) else {
            return *next == Next::Abandon;
        };
        let held = self.manifest.as_ref().map_or(0, |manifest| manifest.count);
        let added = |step: &Step| step.target.count.saturating_sub(held);
        next.target.version > pending.target.version && added(next) < added(pending) / 2
    }

    /// Whether the cloud offers a pack in place of a pending comparison, or the reverse. A full disk
    /// may have room for a pack, and a cloud that can't read its pack can still be compared with.
    pub(crate) fn has_other_route(&self, next: &Next) -> bool {
        let (Some(pending), Next::Step(next)) = (&self.pending, next) else { return false };
        matches!(
            (pending.route, next.route),
            (Route::Compare, Route::Pack { .. }) | (Route::Pack { .. }, Route::Compare)
        )
    }

    /// Whether the reply to a poll from `earlier` still fits. Later confirmations don't matter.
    pub(crate) fn is_where(&self, earlier: &Cursor) -> bool {
        let place = |c: &Cursor| {
            (c.manifest.as_ref().map(Manifest::held), c.is_damaged, c.receipts_through, c.rereads)
        };
        self.pending.is_none() && place(self) == place(earlier)
    }

    /// Reads the reply to a poll from here.
    pub(crate) fn decide(&self, head: u64, next: Next) -> Result<Decision, WireError> {
        let version = self.manifest.as_ref().map(|manifest| manifest.version);
        // Receipts from beyond the head are of a lost history, so all must be read again.
        let rereads = self.rereads || self.receipts_through > head;
        let restart = |step| Step { restored: true, receipts_after: Some(0), ..step };
        Ok(match (next, &self.manifest) {
            (Next::InStep, Some(held)) if held.version == head && rereads => {
                let (target, route) = (held.clone(), Route::Stay);
                Decision::Step(Step {
                    target,
                    route,
                    restored: true,
                    receipts_after: Some(0),
                    first: None,
                })
            }
            (Next::InStep, _) if version == Some(head) => Decision::InStep,
            (Next::InStep, _) => {
                return Err(WireError::Malformed("its version is not the device's"));
            }
            (Next::Step(step), _)
                if rereads && (step.target.version >= head || self.may_reread_with(&step)) =>
            {
                Decision::Step(restart(step))
            }
            (Next::Step(step), _) => Decision::Step(step),
            (Next::Wait, _) => Decision::Wait { head: Some(head).filter(|_| Some(head) > version) },
            (Next::Unassigned | Next::Abandon, _) => Decision::Wait { head: None },
            (Next::Forked, _) => Decision::Forked,
        })
    }
}

/// The cloud's answer to a poll.
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "nearly every answer is a reply")]
pub enum Answer {
    Reply(PollReply),
    /// The token is revoked, and the device must erase all but its unconfirmed writes.
    Wipe,
}

impl Answer {
    /// Checks that `bytes` are a whole answer to the poll with this nonce, and make sense.
    pub fn read(bytes: &[u8], nonce: [u8; 8]) -> Result<Answer, WireError> {
        if let Ok(order) = open::<WipeOrder>(bytes) {
            return if order.nonce == nonce { Ok(Answer::Wipe) } else { Err(STALE) };
        }
        let reply: PollReply = v2::open(bytes)?;
        let is_sound = reply.nonce == nonce && is_assignment(&reply.standing.regions);
        if is_sound { Ok(Answer::Reply(reply)) } else { Err(STALE) }
    }
}

/// Whether these can be a device's regions.
pub fn is_assignment(names: &[String]) -> bool {
    let valid = BTreeSet::from_iter(names.iter().filter(|name| check_name(name).is_ok()));
    !valid.is_empty() && valid.len() == names.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(version: u64, receipts_through: u64) -> Cursor {
        let manifest = Some(Manifest { version, ..Manifest::default() });
        Cursor { manifest, receipts_through, ..Cursor::default() }
    }

    fn step_to(version: u64) -> Step {
        let target = Manifest { version, ..Manifest::default() };
        Step { target, route: Route::Compare, receipts_after: None, restored: false, first: None }
    }

    #[test]
    fn only_a_region_that_holds_the_head_is_in_step() {
        assert_eq!(at(7, 7).decide(7, Next::InStep), Ok(Decision::InStep));
        assert!(at(6, 6).decide(7, Next::InStep).is_err());
        assert!(Cursor::default().decide(0, Next::InStep).is_err());
    }

    #[test]
    fn receipts_of_a_lost_history_are_read_again_from_the_start() {
        for next in [Next::InStep, Next::Step(step_to(7))] {
            let Ok(Decision::Step(step)) = at(7, 9).decide(7, next) else { panic!("no step") };
            assert_eq!(
                (step.target.version, step.restored, step.receipts_after),
                (7, true, Some(0))
            );
        }
    }

    #[test]
    fn a_wait_names_a_head_only_beyond_the_version_held() {
        assert_eq!(at(7, 7).decide(7, Next::Wait), Ok(Decision::Wait { head: None }));
        assert_eq!(at(7, 7).decide(8, Next::Wait), Ok(Decision::Wait { head: Some(8) }));
    }

    #[test]
    fn an_unfinished_step_asks_for_the_receipts_that_are_lacking_now() {
        let cursor = Cursor { pending: Some(step_to(9)), ..at(7, 5) };
        assert_eq!(cursor.unfinished_step().unwrap().receipts_after, Some(5));
        let cursor = Cursor { rereads: true, ..cursor };
        assert_eq!(cursor.unfinished_step().unwrap().receipts_after, Some(0));
    }

    #[test]
    fn an_order_to_wipe_must_be_whole_and_echo_the_nonce() {
        let order = cellsync_protocol::seal(&WipeOrder { nonce: [1; 8] });
        assert_eq!(Answer::read(&order, [1; 8]), Ok(Answer::Wipe));
        assert!(Answer::read(&order, [2; 8]).is_err());
        for bit in 0..8 * order.len() {
            let mut damaged = order.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Answer::read(&damaged, [1; 8]).is_err());
        }
    }

    #[test]
    fn receipts_are_read_again_with_the_first_step_that_reaches_their_version() {
        let cursor = Cursor { receipts_through: 5, rereads: true, ..Cursor::default() };
        for (version, rereads) in [(4, false), (5, true), (9, true)] {
            let target = Manifest { version, ..Manifest::default() };
            let step = Step {
                target,
                route: Route::Compare,
                receipts_after: None,
                restored: false,
                first: None,
            };
            let decision = cursor.decide(9, Next::Step(step)).unwrap();
            assert!(
                matches!(decision, Decision::Step(step) if step.restored == rereads),
                "{version}"
            );
        }
    }
}
