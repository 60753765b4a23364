//! Which of the back office's writes its rollbacks have undone.

/// The versions that rollbacks have undone, as far as a log has been read from its end backwards.
#[derive(Clone, Debug, Default)]
pub struct Undone {
    /// Each is the versions above the first number, up to the second.
    spans: Vec<(u64, u64)>,
}

impl Undone {
    /// What these `rollbacks` undo. Each is the version that it made and the one that it went back
    /// to, oldest first.
    pub fn by(rollbacks: &[(u64, u64)]) -> Undone {
        let mut undone = Undone::default();
        for &(version, to) in rollbacks.iter().rev() {
            undone.add_earlier_rollback(version, to, u64::MAX);
        }
        undone
    }

    /// Takes in the rollback that made `version`, and undid what came after `to`, up to `until`.
    /// It counts for nothing if a later one has undone it in turn.
    pub fn add_earlier_rollback(&mut self, version: u64, to: u64, until: u64) {
        if !self.has(version) {
            self.spans.push((to, until.min(version - 1)));
        }
    }

    /// Whether the back office's write that made `version` is undone.
    pub fn has(&self, version: u64) -> bool {
        self.spans.iter().any(|&(to, until)| to < version && version <= until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_undone_only_by_a_rollback_that_still_holds() {
        let mut undone = Undone::default();
        undone.add_earlier_rollback(9, 6, u64::MAX);
        undone.add_earlier_rollback(7, 5, u64::MAX);
        undone.add_earlier_rollback(4, 1, 2);
        assert_eq!(Vec::from_iter((1..=9).filter(|&version| undone.has(version))), [2, 7, 8]);
    }
}
