//! Finding the exact copies among points or codes.

use std::collections::BTreeMap;

use bytemuck::Pod;

/// Some slices, sorted into kinds that have the same bytes.
pub(super) struct Copies<'a, T> {
    /// The first of each kind, and how many there are.
    pub distinct: Vec<(&'a [T], u32)>,
    /// Each slice's kind, as a position in `distinct`.
    pub kinds: Vec<usize>,
}

impl<'a, T: Pod> Copies<'a, T> {
    pub fn among(slices: impl Iterator<Item = &'a [T]>) -> Self {
        let (mut distinct, mut known) = (Vec::new(), BTreeMap::<&[u8], usize>::new());
        let kind_of = |slice: &'a [T]| {
            let kind = *known.entry(bytemuck::cast_slice(slice)).or_insert(distinct.len());
            if kind == distinct.len() {
                distinct.push((slice, 0));
            }
            distinct[kind].1 += 1;
            kind
        };
        Copies { kinds: slices.map(kind_of).collect(), distinct }
    }
}
