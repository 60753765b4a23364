//! Learning a version's members from the replica's own and a sketch, with no list of them all.

use std::collections::{BTreeMap, BTreeSet};

use cellsync_codec::{Cell, Member};
use cellsync_protocol::{
    CellList, CellMembers, Difference, MAX_FETCH_SYMBOLS, MemberSet, Resource, Sketch, Symbol,
    WireError, open,
};

use crate::staging::Staging;
use crate::{Result, Source};

/// Fewer would save less than a request's headers.
const LEAST_SYMBOLS: u64 = 32;

/// One set of a version's members, as its source has it.
pub(crate) struct TheirSet<'a> {
    pub version: u64,
    pub set: MemberSet,
    pub staging: &'a Staging,
    pub source: &'a dyn Source,
}

/// How many symbols are likely to be enough for so many differing members. It is a power of two, so
/// that a download which has gained a little since a restart asks for what it has staged.
fn symbols_for(differing: u64) -> u64 {
    (differing.min(u32::MAX.into()) * 3 / 2).max(LEAST_SYMBOLS).next_power_of_two()
}

/// So many differing members take far fewer symbols than this, unless their hashes collide.
fn ample_symbols(differing: u64) -> u64 {
    (4 * symbols_for(differing)).max(MAX_FETCH_SYMBOLS.into())
}

impl TheirSet<'_> {
    /// The members that only this set has, or only `ours`, of which `least` are expected. There are
    /// none if finding them would take more than `most_bytes`.
    pub async fn difference<I: Iterator<Item = Member>>(
        &self,
        ours: impl Fn() -> I,
        least: u64,
        most_bytes: u64,
    ) -> Result<Option<BTreeSet<Member>>> {
        let mut most_symbols = (most_bytes / Symbol::BYTES as u64).min(u32::MAX.into());
        let (mut difference, mut start, mut goal) = (Difference::default(), 0, symbols_for(least));
        while goal <= most_symbols {
            let end = goal.min(start + u64::from(MAX_FETCH_SYMBOLS));
            let symbols = start as u32..end as u32;
            let (version, set) = (self.version, self.set.clone());
            let resource = Resource::Sketch { version, set, symbols: symbols.clone() };
            let theirs: Sketch = open(&self.staging.fetch(self.source, &resource).await?)?;
            if theirs.symbols.len() != symbols.len() {
                return Err(WireError::Malformed("its symbols are not those asked for").into());
            }
            let ours = Sketch::of(ours().map(|member| self.set.sketched(member)), symbols);
            difference.extend(&ours, &theirs);
            if let Some(members) = difference.members() {
                return Ok(Some(members.iter().copied().collect()));
            }
            most_symbols =
                most_symbols.min(ample_symbols(ours.members.saturating_add(theirs.members)));
            start = end;
            let next_end = end + end.min(MAX_FETCH_SYMBOLS.into());
            goal = goal.max(next_end).max(symbols_for(ours.members.abs_diff(theirs.members)));
        }
        Ok(None)
    }

    /// [`TheirSet::difference`] at any cost, where at most `most` members can differ.
    pub async fn whole_difference<I: Iterator<Item = Member>>(
        &self,
        ours: impl Fn() -> I,
        most: u64,
    ) -> Result<Option<BTreeSet<Member>>> {
        self.difference(ours, 0, ample_symbols(most) * Symbol::BYTES as u64).await
    }

    /// The members of each cell of this set, given `ours` in order and the `difference` from them.
    pub async fn lists<I: Iterator<Item = Member>>(
        &self,
        ours: impl Fn() -> I,
        difference: &BTreeSet<Member>,
    ) -> Result<Vec<CellMembers>> {
        let theirs = || {
            let ours = ours().map(|member| self.set.sketched(member));
            let either = itertools::merge_join_by(ours, difference.iter().copied(), Member::cmp);
            either.filter(|member| !member.is_both()).map(|member| member.into_left())
        };
        let cells = match self.set.clone() {
            MemberSet::Regrouped(cells) => {
                let resource = Resource::Cells { version: self.version, cells };
                let list: CellList = open(&self.staging.fetch(self.source, &resource).await?)?;
                list.decode(theirs().count())?
            }
            _ => theirs().map(|member| member.cell).collect(),
        };
        let mut lists = BTreeMap::<Cell, Vec<_>>::new();
        for (member, cell) in theirs().zip(cells) {
            lists.entry(cell).or_default().push(member.digest.to_le_bytes());
        }
        Ok(lists.into_iter().map(|(cell, digests)| CellMembers { cell, digests }).collect())
    }
}
