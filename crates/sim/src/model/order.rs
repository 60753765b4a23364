//! The promised order of writes that race: a write beats every write that its writer knew of.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};

use super::Tag;

/// Writes, by their numbers in an [`Order`].
pub(crate) type WriteSet = BTreeSet<usize>;

#[derive(Debug)]
struct Write {
    id: String,
    /// `None` deletes.
    tag: Option<Tag>,
    /// The writes that it must beat.
    beats: WriteSet,
    /// The regions that have logged it.
    regions: BTreeSet<&'static str>,
}

/// All writes to a cloud whose regions share their captures.
#[derive(Debug, Default)]
pub(crate) struct Order(Vec<Write>);

impl Order {
    /// Records a write whose writer knew of those that it `beats`, and returns its number.
    pub fn write(&mut self, id: &str, tag: Option<Tag>, beats: WriteSet) -> usize {
        self.0.push(Write { id: id.into(), tag, beats, regions: BTreeSet::new() });
        self.0.len() - 1
    }

    pub fn get(&self, write: usize) -> (&str, Option<Tag>) {
        (&self.0[write].id, self.0[write].tag)
    }

    /// Has a write beat those `others` too.
    pub fn put_above(&mut self, write: usize, others: impl IntoIterator<Item = usize>) {
        self.0[write].beats.extend(others);
    }

    pub fn log(&mut self, write: usize, region: &'static str) {
        self.0[write].regions.insert(region);
    }

    /// The writes that any region has logged.
    pub fn logged(&self) -> WriteSet {
        (0..self.0.len()).filter(|&write| !self.0[write].regions.is_empty()).collect()
    }

    /// The writes that any of these `regions` has logged.
    pub fn logged_in(&self, regions: &[&str]) -> WriteSet {
        let is_in = |write: &Write| regions.iter().any(|it| write.regions.contains(it));
        (0..self.0.len()).filter(|&write| is_in(&self.0[write])).collect()
    }

    /// Whether a write to the same id has been logged that `write` needn't beat.
    pub fn has_rival(&self, write: usize) -> bool {
        let Write { id, beats, .. } = &self.0[write];
        (&self.logged() - beats).iter().any(|&other| other != write && self.0[other].id == *id)
    }

    /// Checks that each id of a region shows a write which no other there must beat.
    pub fn check(&self, region: &str, records: &BTreeMap<String, Tag>) -> Result<()> {
        for id in BTreeSet::from_iter(self.0.iter().map(|write| &write.id).chain(records.keys())) {
            let writes = self.0.iter().enumerate();
            let writes = Vec::from_iter(
                writes.filter(|(_, it)| it.id == *id && it.regions.contains(region)),
            );
            let is_beaten = |number| writes.iter().any(|(_, other)| other.beats.contains(&number));
            let winners = writes.iter().filter(|(number, _)| !is_beaten(*number));
            let winners = Vec::from_iter(winners.map(|(_, write)| write.tag));
            let seen = records.get(id).copied();
            ensure!(
                winners.contains(&seen) || (writes.is_empty() && seen.is_none()),
                "{region} has {id} as {seen:?}, and not as any of {winners:?}"
            );
        }
        Ok(())
    }
}
