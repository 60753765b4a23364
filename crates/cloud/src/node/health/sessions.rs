//! Telling two tablets that share a token from one that restarts, or is installed anew.
//!
//! A poll's session header is `FOLDER.RUN`: one id for the tablet's folder, and one for each time
//! that it is opened. One tablet never goes back to an id that it has left.

use cellsync_protocol::Digest;

/// The ids of each kind that are remembered.
const RECENT_IDS: usize = 4;

/// The sessions that have lately used one device's token.
#[derive(Default)]
pub(super) struct Sessions {
    secret: Digest,
    folders: RecentIds,
    runs: RecentIds,
}

#[derive(Default)]
struct RecentIds {
    /// The hash of each, with how often it has come back after another. The newest is last.
    ids: Vec<(Digest, u8)>,
}

impl Sessions {
    /// Takes in a poll with the token whose secret has this hash, and says whether it is shared.
    pub fn note(&mut self, secret: Digest, session: &str) -> bool {
        if self.secret != secret {
            *self = Sessions { secret, ..Sessions::default() };
        }
        let folder = session.split_once('.').map(|(folder, _)| folder);
        let folder_returns = folder.map_or(0, |folder| self.folders.note(folder));
        // Copies of one folder differ only by run. A run also comes back once if its last poll was
        // still on its way when the app restarted, and then so does the run after it.
        self.runs.note(session) >= 2 || folder_returns >= 1
    }
}

impl RecentIds {
    /// How often `id` has come back, if it has just done so, or else 0.
    fn note(&mut self, id: &str) -> u8 {
        let id = Digest::of(id.as_bytes());
        let returns = match self.ids.iter().position(|&(known, _)| known == id) {
            Some(at) if at + 1 == self.ids.len() => return 0,
            Some(at) => self.ids.remove(at).1.saturating_add(1),
            None => 0,
        };
        self.ids.push((id, returns));
        self.ids.drain(..self.ids.len().saturating_sub(RECENT_IDS));
        returns
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_shared(polls: &str) -> bool {
        let mut sessions = Sessions::default();
        polls.split(' ').any(|session| sessions.note(Digest::default(), session))
    }

    #[test]
    fn restarts_a_late_poll_and_a_new_installation_are_one_tablet() {
        assert!(!is_shared("a.1 a.1 a.2 a.1 a.2 a.2 a.3 b.4 b.4 b.5"));
    }

    #[test]
    fn two_folders_or_two_copies_of_one_are_two_tablets() {
        assert!(is_shared("a.1 b.2 a.3"));
        assert!(is_shared("a.1 a.2 a.1 a.2 a.1"));
    }
}
