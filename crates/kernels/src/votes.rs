//! Finding which of many unit vectors lie along a query, by letting its largest coordinates vote.
//!
//! Each value of a vector is rounded to one of four levels. A vector's *votes* are the sum of its levels
//! where the query is highest, less the sum where it is lowest. For normal values the votes explain
//! about 69% of the product's variance, where a [sign code](crate::signs) explains 64%.
//!
//! The levels are stored in *planes*, which hold one bit of one coordinate for a *group* of 512 vectors.
//! So a query reads only the coordinates that vote, and carry-save adders (Harley and Seal) count for a
//! whole group at once.

use bytemuck::{Pod, Zeroable, cast};

use crate::Isa;
use crate::signs::smallest;
use crate::simd::{Simd, dispatch};

const WORDS: usize = 8;
const GROUP: usize = 64 * WORDS;

/// About one coordinate in this many votes for, and as many against.
const VOTING_ONE_IN: usize = 5;

/// How many planes are added at a time, which takes so many bits of a count.
const RUN: usize = 16;
const RUN_BITS: usize = 4;

/// How many queries are counted while a group's planes are in the nearest cache.
const BATCH: usize = 16;

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, align(64))]
struct Plane([u64; WORDS]);

/// Unit vectors, rounded for voting.
#[derive(Debug)]
pub struct Ballot {
    width: usize,
    count: usize,
    /// For each group, the low and the high plane of each coordinate, and then two empty ones.
    planes: Vec<[Plane; 2]>,
}

/// The coordinates that vote against and for, each padded to whole runs with the empty one.
type Voters = [Vec<u32>; 2];

impl Ballot {
    /// Rounds `vectors`, whose lengths don't matter. `width` is a multiple of 64.
    pub fn new(width: usize, vectors: &[i8]) -> Ballot {
        let count = vectors.len() / width;
        let mut planes = vec![[Plane::zeroed(); 2]; count.div_ceil(GROUP) * (width + 1)];
        for (number, eight) in vectors.chunks(8 * width).enumerate() {
            let (mut low, mut high) = (vec![0_u8; width], vec![0_u8; width]);
            for (bit, vector) in eight.chunks(width).enumerate() {
                let square: i32 = vector.iter().map(|&value| i32::from(value).pow(2)).sum();
                // The best four levels for a normal value part at about its deviation.
                let deviation = (square as usize / width).isqrt() as u8;
                for ((low, high), &value) in low.iter_mut().zip(&mut high).zip(vector) {
                    *high |= u8::from(value >= 0) << bit;
                    *low |= u8::from((value >= 0) == (value.unsigned_abs() > deviation)) << bit;
                }
            }
            let (group, lane) = (8 * number / GROUP, 8 * number % GROUP);
            for (planes, bytes) in
                planes[group * (width + 1)..].iter_mut().zip(low.iter().zip(&high))
            {
                planes[0].0[lane / 64] |= u64::from(*bytes.0) << (lane % 64);
                planes[1].0[lane / 64] |= u64::from(*bytes.1) << (lane % 64);
            }
        }
        Ballot { width, count, planes }
    }

    /// For each of `queries`, the numbers of the `count` vectors with the most votes, or of all if there
    /// are fewer. Ties may add as many again. No query has a NaN.
    pub fn leaders(&self, isa: Isa, queries: &[f32], count: usize) -> Vec<Vec<u32>> {
        let ballot = self;
        let of_batch = |queries: &[f32]| {
            let voters = Vec::from_iter(queries.chunks(self.width).map(|it| self.voters(isa, it)));
            let voters = &voters[..];
            dispatch!(isa, leaders(ballot: &Ballot, voters: &[Voters], count: usize) -> Vec<Vec<u32>>)
        };
        queries.chunks(BATCH * self.width).flat_map(of_batch).collect()
    }

    /// The most coordinates that vote each way.
    fn most_voters(&self) -> usize {
        (self.width / VOTING_ONE_IN).next_multiple_of(RUN)
    }

    fn voters(&self, isa: Isa, query: &[f32]) -> Voters {
        let (most, negated) =
            (self.most_voters(), Vec::from_iter(query.iter().map(|value| -value)));
        [query, &negated].map(|values| {
            let mut voters = Vec::with_capacity(2 * most);
            // It may give a few more than it is asked for.
            smallest(isa, values, most - most / 20, &mut voters);
            voters.resize(most, self.width as u32);
            voters
        })
    }
}

#[inline(always)]
fn leaders<S: Simd>(_: S, ballot: &Ballot, voters: &[Voters], count: usize) -> Vec<Vec<u32>> {
    // A count starts halfway up its range, and the votes move it by at most three times the voters.
    let bits = (3 * ballot.most_voters()).ilog2() as usize + 2;
    let groups = ballot.count.div_ceil(GROUP);
    // By query, group and bit.
    let mut counts = vec![Plane::zeroed(); voters.len() * groups * bits];
    for (group, planes) in ballot.planes.chunks(ballot.width + 1).enumerate() {
        for (query, voters) in voters.iter().enumerate() {
            let votes = &mut counts[(query * groups + group) * bits..][..bits];
            votes[bits - 1] = Plane([!0; WORDS]);
            for (side, voters) in voters.iter().enumerate() {
                for run in voters.as_chunks::<RUN>().0 {
                    add_run::<S, 0>(votes, planes, run);
                    add_run::<S, 1>(votes, planes, run);
                }
                if side == 0 {
                    // The complement turns the votes against into a deficit.
                    for word in bytemuck::cast_slice_mut::<_, u64>(votes) {
                        *word = !*word;
                    }
                }
            }
        }
    }
    let mut leaders = Vec::with_capacity(voters.len());
    for query in 0..voters.len() {
        leaders.push(highest(
            &counts[query * groups * bits..][..groups * bits],
            bits,
            ballot.count,
            count,
        ));
    }
    leaders
}

/// Adds bit `BIT` of the levels at a `run` of coordinates to `votes`, whose lowest bit comes first.
#[inline(always)]
fn add_run<S: Simd, const BIT: usize>(
    votes: &mut [Plane],
    planes: &[[Plane; 2]],
    run: &[u32; RUN],
) {
    let mut carries = [S::Ints::zeroed(); RUN];
    for at in 0..RUN {
        carries[at] = cast(planes[run[at] as usize][BIT]);
    }
    let (lower, higher) = votes[BIT..].split_at_mut(RUN_BITS);
    for (bit, plane) in lower.iter_mut().enumerate() {
        let mut sum = cast(*plane);
        for at in 0..RUN >> (bit + 1) {
            [sum, carries[at]] = add_bits::<S>([sum, carries[2 * at], carries[2 * at + 1]]);
        }
        *plane = cast(sum);
    }
    let mut carry = carries[0];
    for plane in higher {
        let sum;
        [sum, carry] = add_bits::<S>([cast(*plane), carry, S::Ints::zeroed()]);
        *plane = cast(sum);
    }
}

/// A full adder for each bit: the sums, and the carries.
#[inline(always)]
fn add_bits<S: Simd>(terms: [S::Ints; 3]) -> [S::Ints; 2] {
    let [a, b, c]: [[u64; WORDS]; 3] = cast(terms);
    let (mut sums, mut carries) = ([0; WORDS], [0; WORDS]);
    for at in 0..WORDS {
        sums[at] = a[at] ^ b[at] ^ c[at];
        carries[at] = a[at] & (b[at] | c[at]) | b[at] & c[at];
    }
    cast([sums, carries])
}

/// The numbers of about the `wanted` highest of `count` counts, which come by group and bit.
#[inline(always)]
fn highest(counts: &[Plane], bits: usize, count: usize, wanted: usize) -> Vec<u32> {
    // From the top bit down, some are surely ahead, and some are tied for the remaining places.
    let mut tied = vec![[0_u64; WORDS]; counts.len() / bits];
    for (at, word) in tied.as_flattened_mut().iter_mut().enumerate() {
        *word = !u64::MAX.unbounded_shl(count.saturating_sub(64 * at) as u32);
    }
    let mut ahead = Vec::with_capacity(2 * wanted);
    for bit in (0..bits).rev() {
        let mut with_bit = 0;
        for (tied, counts) in tied.iter().zip(counts.chunks_exact(bits)) {
            for (tied, word) in tied.iter().zip(&counts[bit].0) {
                with_bit += (tied & word).count_ones() as usize;
            }
        }
        if with_bit == 0 {
            continue;
        }
        let are_enough = ahead.len() + with_bit >= wanted;
        for (group, (tied, counts)) in tied.iter_mut().zip(counts.chunks_exact(bits)).enumerate() {
            let mut higher = *tied;
            for at in 0..WORDS {
                higher[at] &= counts[bit].0[at];
                tied[at] = if are_enough { higher[at] } else { tied[at] ^ higher[at] };
            }
            if !are_enough {
                push_numbers(group, higher, &mut ahead);
            }
        }
    }
    for (group, &tied) in tied.iter().enumerate() {
        push_numbers(group, tied, &mut ahead);
    }
    ahead.truncate(2 * wanted);
    ahead
}

/// Appends the numbers of the vectors of a `group` whose bits are set.
#[inline(always)]
fn push_numbers(group: usize, words: [u64; WORDS], numbers: &mut Vec<u32>) {
    for (at, mut word) in words.into_iter().enumerate() {
        while word != 0 {
            numbers.push((group * GROUP + 64 * at) as u32 + word.trailing_zeros());
            word &= word - 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_leaders_are_the_vectors_with_the_most_votes_on_every_processor() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for (width, count) in [(64, 1), (64, 9), (128, 512), (384, 1300), (4096, 70)] {
            // Their deviation lies between 30 and 90, so each value has a level of its own.
            let levels = Vec::from_iter((0..width * count).map(|_| random.random_range(0..4)));
            let vectors = Vec::from_iter(levels.iter().map(|level: &i32| (60 * level - 90) as i8));
            let ballot = Ballot::new(width, &vectors);
            // The first query gives the first vector nearly all the votes that it can.
            let mut queries =
                Vec::from_iter((0..20 * width).map(|_| random.random_range(-1.0..1.0)));
            queries
                .iter_mut()
                .zip(&vectors[..width])
                .for_each(|(query, &it)| *query += f32::from(it));
            let found = ballot.leaders(Isa::best(), &queries, 10);
            for (query, leaders) in queries.chunks(width).zip(&found) {
                let [against, supporting] = ballot.voters(Isa::best(), query);
                let votes = |levels: &[i32]| {
                    let sum = |voters: &[u32]| {
                        voters.iter().filter_map(|&at| levels.get(at as usize)).sum::<i32>()
                    };
                    sum(&supporting) - sum(&against)
                };
                let votes = Vec::from_iter(levels.chunks(width).map(votes));
                let least = leaders.iter().map(|&number| votes[number as usize]).min().unwrap();
                assert!((count.min(10)..=20).contains(&leaders.len()));
                assert!(
                    (0..).zip(&votes).all(|(number, &it)| it <= least || leaders.contains(&number))
                );
            }
            for &isa in Isa::supported() {
                assert_eq!(ballot.leaders(isa, &queries, 10), found);
            }
        }
    }
}
