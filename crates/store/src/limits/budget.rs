//! Memory, turns or calls that a node's work shares, so that no crowd holds up anyone else.
//!
//! Work names its *group*, such as a region or a kind of work, and its *caller* within that. Those who
//! wait stand in a line for each pair. The line whose work holds the least goes next, and equal ones take
//! turns. So a newcomer waits for one job to end at most, however long the other lines are.
//!
//! A budget with *shares* also keeps room free, so that it doesn't wait at all. A group may take more only
//! while it holds less than is still free: one busy group can use half, and two a third each. What its
//! caller holds counts against work too, so that no one caller takes all of a group's share.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

/// Too little for a frame. A device that only asks how far it has got needs no room.
const QUERY_BYTES: usize = 256;
/// A job of up to this size needs no memory of a budget. A count bounds such jobs.
const SMALL_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub struct Budget {
    /// With shares, how many times over a caller's amount counts against it.
    caller_weight: Option<usize>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    capacity: usize,
    held: usize,
    by_group: Amounts,
    by_caller: Amounts,
    lines: BTreeMap<Owner, Line>,
    /// The last [`Line::place`] that was given out.
    places: u64,
}

/// The hashes of a caller and a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Owner {
    caller: Option<u64>,
    group: u64,
}

/// It has only those above zero.
#[derive(Debug, Default)]
struct Amounts(BTreeMap<u64, usize>);

#[derive(Debug)]
struct Line {
    /// It goes to the back each time that it is served.
    place: u64,
    waiters: VecDeque<(usize, oneshot::Sender<Reservation>)>,
}

/// What one piece of work holds. It is given back when this is dropped.
#[derive(Debug)]
pub struct Reservation {
    budget: Arc<Budget>,
    owner: Owner,
    /// What it was let in with, and keeps to the end.
    reserved: usize,
    amount: usize,
}

impl Budget {
    /// One with shares. The last work that it lets in may take it past its `capacity`.
    pub fn new(capacity: usize) -> Arc<Budget> {
        Budget::with_caller_weight(capacity, 1)
    }

    /// The same, in which one caller can take a part in `caller_weight + 2` for a group.
    pub fn with_caller_weight(capacity: usize, caller_weight: usize) -> Arc<Budget> {
        Budget::of(capacity, Some(caller_weight))
    }

    /// One that anyone may fill, but not past its `capacity`. Work that needs more than that runs alone.
    pub fn without_shares(capacity: usize) -> Arc<Budget> {
        Budget::of(capacity, None)
    }

    fn of(capacity: usize, caller_weight: Option<usize>) -> Arc<Budget> {
        Arc::new(Budget { caller_weight, state: State { capacity, ..State::default() }.into() })
    }

    pub fn grow(self: &Arc<Self>, more: usize) {
        let mut state = self.state.lock();
        state.capacity += more;
        self.serve(state);
    }

    /// Lets in a request that expects to hold `bytes`, if its group has room. Something else must
    /// bound what its caller holds.
    pub fn admit(self: &Arc<Self>, group: &str, bytes: usize) -> Option<Reservation> {
        self.admit_for("", group, bytes)
    }

    /// The same, if its `caller` has room too. That may be empty, for none.
    pub fn admit_for(
        self: &Arc<Self>,
        caller: &str,
        group: &str,
        bytes: usize,
    ) -> Option<Reservation> {
        let (owner, mut state) = (Owner::new(caller, group), self.state.lock());
        (bytes <= QUERY_BYTES || self.has_room(&state, owner))
            .then(|| self.grant(&mut state, owner, bytes))
    }

    /// Waits for room for an `amount`.
    pub async fn reserve(
        self: &Arc<Self>,
        caller: &str,
        group: impl Hash,
        amount: usize,
    ) -> Reservation {
        let owner = Owner::new(caller, group);
        let granted = {
            let mut state = self.state.lock();
            if state.lines.is_empty() && self.has_room(&state, owner) && self.fits(&state, amount) {
                return self.grant(&mut state, owner, amount);
            }
            let ((sender, granted), place) = (oneshot::channel(), state.next_place());
            let line = state.lines.entry(owner).or_insert(Line { place, waiters: VecDeque::new() });
            line.waiters.push_back((amount, sender));
            self.serve(state);
            granted
        };
        granted.await.expect("a waiter stays until it is served or has left")
    }

    /// Waits for one turn.
    pub async fn turn(self: &Arc<Self>, group: impl Hash) -> Reservation {
        self.reserve("", group, 1).await
    }

    /// Waits for `bytes` of memory, unless they are few.
    pub async fn memory(self: &Arc<Self>, group: &str, bytes: usize) -> Option<Reservation> {
        if bytes > SMALL_BYTES { Some(self.reserve("", group, bytes).await) } else { None }
    }

    /// Whether such a request would be let in now.
    pub fn has_room_for(&self, caller: &str, group: &str) -> bool {
        self.has_room(&self.state.lock(), Owner::new(caller, group))
    }

    /// What all work holds now.
    pub fn held_bytes(&self) -> usize {
        self.state.lock().held
    }

    fn has_room(&self, state: &State, owner: Owner) -> bool {
        let (group, caller) = state.held_by(owner);
        let own = self.caller_weight.map_or(0, |weight| weight * caller + group);
        own + state.held < state.capacity
    }

    fn fits(&self, state: &State, amount: usize) -> bool {
        self.caller_weight.is_some() || state.held == 0 || amount <= state.capacity - state.held
    }

    fn grant(self: &Arc<Self>, state: &mut State, owner: Owner, amount: usize) -> Reservation {
        state.change(owner, 0, amount);
        Reservation { budget: self.clone(), owner, reserved: amount, amount }
    }

    /// Lets in those who wait, for as long as there is room.
    fn serve(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let mut granted = Vec::new();
        state.forget_those_who_left();
        while let Some((owner, amount)) = self.next_in_line(&state)
            && self.fits(&state, amount)
        {
            let place = state.next_place();
            let line = state.lines.get_mut(&owner).expect("it was just found");
            let (_, sender) = line.waiters.pop_front().expect("no line is empty");
            line.place = place;
            granted.push((sender, self.grant(&mut state, owner, amount)));
            state.forget_those_who_left();
        }
        // One that nobody takes is dropped, which needs the lock.
        drop(state);
        granted.into_iter().for_each(|(sender, reservation)| drop(sender.send(reservation)));
    }

    fn next_in_line(&self, state: &State) -> Option<(Owner, usize)> {
        let lines = state.lines.iter().filter(|&(&owner, _)| self.has_room(state, owner));
        let (&owner, line) = lines.min_by_key(|&(&owner, it)| (state.held_by(owner), it.place))?;
        Some((owner, line.waiters.front()?.0))
    }
}

impl State {
    /// What its group holds, and its caller.
    fn held_by(&self, Owner { caller, group }: Owner) -> (usize, usize) {
        (self.by_group.get(group), caller.map_or(0, |caller| self.by_caller.get(caller)))
    }

    fn change(&mut self, Owner { caller, group }: Owner, from: usize, to: usize) {
        self.held = self.held - from + to;
        self.by_group.change(group, from, to);
        caller.into_iter().for_each(|caller| self.by_caller.change(caller, from, to));
    }

    fn next_place(&mut self) -> u64 {
        self.places += 1;
        self.places
    }

    fn forget_those_who_left(&mut self) {
        self.lines.retain(|_, line| {
            while line.waiters.pop_front_if(|(_, sender)| sender.is_closed()).is_some() {}
            !line.waiters.is_empty()
        });
    }
}

impl Owner {
    fn new(caller: &str, group: impl Hash) -> Owner {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let caller = (!caller.is_empty()).then(|| hasher.hash_one(caller));
        Owner { caller, group: hasher.hash_one(group) }
    }
}

impl Amounts {
    fn get(&self, name: u64) -> usize {
        self.0.get(&name).copied().unwrap_or(0)
    }

    fn change(&mut self, name: u64, from: usize, to: usize) {
        match self.get(name) - from + to {
            0 => self.0.remove(&name),
            amount => self.0.insert(name, amount),
        };
    }
}

impl Reservation {
    /// What it was let in with.
    pub fn reserved_bytes(&self) -> usize {
        self.reserved
    }

    /// Records that the request now holds `bytes`, and says whether there is room for more.
    pub fn hold(&mut self, bytes: usize) -> bool {
        if bytes < self.reserved && self.amount == self.reserved {
            return true;
        }
        let (mut state, counted) = (self.budget.state.lock(), bytes.max(self.reserved));
        state.change(self.owner, std::mem::replace(&mut self.amount, counted), counted);
        bytes < self.reserved || self.budget.has_room(&state, self.owner)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.budget.state.lock();
        state.change(self.owner, self.amount, 0);
        self.budget.serve(state);
    }
}

#[cfg(test)]
mod tests;
