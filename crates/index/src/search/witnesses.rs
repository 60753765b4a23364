//! A search's *witnesses*: the few dozen nearest rows that it has met, and when it met each.
//!
//! Ten hits are too few to show whether more are coming. The rows just behind them lie in the same
//! sorts of place, so the rate at which all of them still turn up says what is left.

use super::rerank::Scored;

/// How many witnesses a search for `k` hits keeps.
pub(super) const fn count(k: usize) -> usize {
    2 * k + 28
}

/// Those of one search.
#[derive(Debug, Default)]
pub(super) struct Witnesses {
    /// Nearest first, each with about how many codes its part's scan had chosen when it was met.
    met: Vec<(Scored, f32)>,
}

impl Witnesses {
    /// Takes the `nearest` rows after a round. `met_at` dates the new ones of a part.
    pub fn update(&mut self, nearest: &[Scored], met_at: impl Fn(u32) -> f32) {
        let mut known = std::mem::take(&mut self.met).into_iter().peekable();
        let date = |&one: &Scored| {
            known.next_if(|(old, _)| *old == one).unwrap_or_else(|| (one, met_at(one.part)))
        };
        self.met = nearest.iter().map(date).collect();
    }

    /// About how many codes a `part`'s scan had chosen when it last met one of the best `k`.
    pub fn latest_hit(&self, part: u32, k: usize) -> f32 {
        let own = self.met.iter().take(k).filter(|(one, _)| one.part == part);
        own.map(|&(_, met_at)| met_at).fold(0.0, f32::max)
    }

    /// How many witnesses came late in a `part`'s scan, as if `k` were ten. Each counts for the square of
    /// the share of the `scanned` codes that came before it, and the nearest count most.
    pub fn late(&self, part: u32, scanned: f32, k: usize) -> f32 {
        let most = count(k) as f32;
        let own = self.met.iter().enumerate().filter(|(_, (one, _))| one.part == part);
        let weights = own.map(|(rank, (_, met_at))| {
            let lateness = met_at / scanned.max(1.0);
            2.0 * (1.0 - rank as f32 / most) * lateness * lateness
        });
        weights.sum::<f32>() * count(10) as f32 / most
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_keeps_its_date_and_counts_only_for_its_own_part() {
        let row = |part, row| Scored { distance: row as f32, part, row };
        let mut witnesses = Witnesses::default();
        witnesses.update(&[row(0, 1), row(0, 5)], |_| 100.0);
        witnesses.update(&[row(0, 1), row(1, 2)], |_| 200.0);
        assert_eq!(witnesses.late(0, 200.0, 10), 0.5);
        assert!(witnesses.late(1, 200.0, 10) > 1.9);
    }
}
