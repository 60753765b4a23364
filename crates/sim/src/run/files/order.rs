//! Whether the calls on one file's name can have come one after another.

use std::collections::BTreeSet;
use std::time::Duration;

/// A call, with what its answer has said.
#[derive(Clone, Copy, Debug)]
pub(super) enum Call {
    Put,
    Upload { hold: bool, is_dropped: Option<bool> },
    Share { is_shared: Option<bool> },
    Delete { keep_shared: bool },
    DeleteOld { keep_shared: bool },
    OfficeRead { is_found: bool },
    TabletRead { is_found: bool },
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Timed {
    pub call: Call,
    pub began: Duration,
    /// Without an answer, it may take effect at any later time, or never.
    pub answered: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum File {
    Live { is_shared: bool, is_old: bool },
    Expired,
    Deleted,
}

impl File {
    /// The states that `call` may leave. There is none if its answer doesn't fit this one.
    fn after(self, call: Call) -> Vec<File> {
        let new = |is_shared| File::Live { is_shared, is_old: false };
        let is_live = matches!(self, File::Live { .. });
        let is_shared = matches!(self, File::Live { is_shared: true, .. });
        let only_if = |fits: bool, file| Vec::from_iter(fits.then_some(file));
        match call {
            Call::Put => vec![new(true)],
            Call::Upload { is_dropped, .. } if self == File::Deleted => {
                only_if(is_dropped != Some(false), self)
            }
            Call::Upload { hold, is_dropped } => {
                only_if(is_dropped != Some(true), new(is_shared || !hold))
            }
            Call::Share { is_shared: said } => {
                only_if(said != Some(!is_live), if is_live { new(true) } else { self })
            }
            Call::Delete { keep_shared: true } | Call::DeleteOld { keep_shared: true }
                if is_shared =>
            {
                vec![self]
            }
            Call::Delete { .. } => vec![File::Deleted],
            // It spares a file whose renewal has only begun.
            Call::DeleteOld { .. } if matches!(self, File::Live { is_old: true, .. }) => {
                vec![self, File::Expired]
            }
            Call::DeleteOld { .. } => vec![self],
            Call::OfficeRead { is_found } => only_if(is_found == is_live, self),
            Call::TabletRead { is_found } => only_if(is_found == is_shared, self),
        }
    }
}

/// It takes up to 64 calls.
pub(super) fn has_an_order(start: File, calls: &[Timed]) -> bool {
    let (mut seen, mut open) = (BTreeSet::new(), vec![(0u64, start)]);
    while let Some((done, file)) = open.pop() {
        let left = || calls.iter().enumerate().filter(|(at, _)| done & (1 << at) == 0);
        let Some(first_answer) = left().filter_map(|(_, call)| call.answered).min() else {
            return true;
        };
        for (at, timed) in left().filter(|(_, call)| call.began <= first_answer) {
            let states = file.after(timed.call).into_iter().map(|file| (done | 1 << at, file));
            open.extend(states.filter(|&state| seen.insert(state)));
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_may_not_outlive_its_delete_by_name_nor_be_too_old_after_a_put() {
        let old = File::Live { is_shared: false, is_old: true };
        let race = |calls: [Call; 2], is_found| {
            let at = |call, second| {
                let began = Duration::from_secs(second);
                Timed { call, began, answered: Some(began + Duration::from_secs(1)) }
            };
            has_an_order(
                old,
                &[at(calls[0], 0), at(calls[1], 0), at(Call::OfficeRead { is_found }, 2)],
            )
        };
        let share = [Call::Share { is_shared: Some(true) }, Call::Delete { keep_shared: false }];
        assert!(race(share, false) && !race(share, true));
        let put = [Call::Put, Call::DeleteOld { keep_shared: false }];
        assert!(race(put, true) && !race(put, false));
    }
}
