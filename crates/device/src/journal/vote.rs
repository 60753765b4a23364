//! Putting together the records that every copy has lost a part of.

use super::record::Record;
use crate::sealed::ALIGN;

/// Both readings are tried of this many bytes on which the copies are evenly split.
const MOST_TIES: usize = 8;

/// One more copy, which has each record that any of `copies` has, or that a vote on each byte gives.
/// A record's checksum says whether the vote was right.
pub(super) fn vote(copies: &[&[u8]]) -> Vec<u8> {
    let len = copies.iter().map(|copy| copy.len()).max().unwrap_or(0);
    let (mut voted, mut ties) = (Vec::with_capacity(len), Vec::new());
    for at in 0..len {
        let bytes = || copies.iter().filter_map(move |copy| copy.get(at).copied());
        let votes = |byte: &u8| bytes().filter(|other| other == byte).count();
        let winner = bytes().max_by_key(votes).unwrap_or(0);
        let rival = bytes().find(|byte| *byte != winner && votes(byte) == votes(&winner));
        ties.extend(rival.map(|rival| (at, [winner, rival])));
        voted.push(winner);
    }
    let (mut start, mut follows_record) = (0, true);
    while start < len {
        let end = match copies.iter().find_map(|copy| Some((copy, end_of_record(copy, start)?))) {
            Some((copy, end)) => {
                voted[start..end].copy_from_slice(&copy[start..end]);
                Some(end)
            }
            None if follows_record => {
                let later = &ties[ties.partition_point(|tie| tie.0 < start)..];
                settle_ties(&mut voted, start, &later[..later.len().min(MOST_TIES)])
            }
            None => end_of_record(&voted, start),
        };
        (start, follows_record) = (end.unwrap_or(start + ALIGN), end.is_some());
    }
    voted
}

fn end_of_record(copy: &[u8], start: usize) -> Option<usize> {
    Some(Record::at(copy, start).ok()??.end)
}

/// Finds the readings of `ties` that leave a record at `start`, and returns its end.
fn settle_ties(voted: &mut [u8], start: usize, ties: &[(usize, [u8; 2])]) -> Option<usize> {
    (0..1_usize << ties.len()).rev().find_map(|choices| {
        for (tie, (at, readings)) in ties.iter().enumerate() {
            voted[*at] = readings[choices >> tie & 1];
        }
        end_of_record(voted, start)
    })
}
