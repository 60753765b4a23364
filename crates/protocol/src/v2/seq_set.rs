//! Which of a stream's writes a region has.

use std::ops::Range;

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

/// A set of sequence numbers, kept as ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct SeqSet(RangeSet<u64>);

impl SeqSet {
    /// Adds `seqs`, which may be empty.
    pub fn insert(&mut self, seqs: Range<u64>) {
        if !seqs.is_empty() {
            self.0.insert(seqs);
        }
    }

    /// Whether `seq` is in the set.
    pub fn contains(&self, seq: u64) -> bool {
        self.0.contains(&seq)
    }

    /// The set's ranges, rising and apart.
    pub fn ranges(&self) -> impl DoubleEndedIterator<Item = Range<u64>> + '_ {
        self.0.iter().cloned()
    }

    /// How many ranges the set has.
    pub fn range_count(&self) -> usize {
        self.0.len()
    }

    /// The parts of `seqs` that the set lacks, rising.
    pub fn missing(&self, seqs: Range<u64>) -> Vec<Range<u64>> {
        self.0.gaps(&seqs).collect()
    }

    /// The numbers that are in both sets.
    pub fn intersection(&self, other: &SeqSet) -> SeqSet {
        self.0.intersection(&other.0).collect()
    }

    /// The highest number in the set.
    pub fn last(&self) -> Option<u64> {
        self.0.last().map(|seqs| seqs.end - 1)
    }
}

impl FromIterator<Range<u64>> for SeqSet {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> SeqSet {
        SeqSet(ranges.into_iter().filter(|seqs| !seqs.is_empty()).collect())
    }
}

impl From<Vec<(u64, u64)>> for SeqSet {
    fn from(bounds: Vec<(u64, u64)>) -> SeqSet {
        bounds.into_iter().map(|(start, end)| start..end).collect()
    }
}

impl From<SeqSet> for Vec<(u64, u64)> {
    fn from(set: SeqSet) -> Vec<(u64, u64)> {
        set.ranges().map(|seqs| (seqs.start, seqs.end)).collect()
    }
}

impl<C> Encode<C> for SeqSet {
    fn encode<W: encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        Vec::from(self.clone()).encode(encoder, context)
    }
}

impl<'a, C> Decode<'a, C> for SeqSet {
    fn decode(decoder: &mut Decoder<'a>, context: &mut C) -> Result<SeqSet, decode::Error> {
        Vec::decode(decoder, context).map(SeqSet::from)
    }
}
