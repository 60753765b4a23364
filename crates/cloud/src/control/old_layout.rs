//! The control log in store formats 1 to 3.
//!
//! Its layout is today's, as far as it goes. Release 0.2.0 had no field to say that tokens may be
//! lacking, and stored that as a revoked key.

use cellsync_protocol::Digest;
use cellsync_region::Author;
use cellsync_region::verdicts::Verdict;
use cellsync_store::stored::Layout;

use super::{Control, Deletion, Edit, Entry, Subject};

const LACKED_TOKENS: Digest = Digest(*b"lacks its tokens");

impl Layout for Control {
    type Old = Control;

    fn from_old(mut old: Control) -> Control {
        old.may_lack_tokens = old.keys.remove(&LACKED_TOKENS).is_some();
        old
    }
}

impl Layout for Entry {
    // A slot goes on after its entry, so no later field may be among these.
    type Old =
        (Vec<Edit>, Option<Author>, Option<Verdict>, Option<(String, Deletion)>, Option<Subject>);

    fn from_old((edits, author, verdict, deletion, subject): Self::Old) -> Entry {
        let mut old = Entry { edits, author, verdict, deletion, subject, ..Entry::default() };
        for edit in old.edits.iter_mut().filter(|edit| matches!(edit, Edit::Key(LACKED_TOKENS, _)))
        {
            *edit = Edit::MayLackTokens;
        }
        old
    }
}

#[cfg(test)]
mod tests {
    use cellsync_store::log::State;

    use super::*;

    #[test]
    fn the_key_that_stood_for_lacking_tokens_is_read_as_that() {
        let mut control = Control::default();
        control.apply(
            1,
            &Entry::from_old((vec![Edit::Key(LACKED_TOKENS, None)], None, None, None, None)),
        );
        assert!(control.may_lack_tokens && control.keys.is_empty());

        let mut old = Control::default();
        old.keys.insert(LACKED_TOKENS, None);
        let read = Control::from_old(old);
        assert!(read.may_lack_tokens && read.keys.is_empty());
    }
}
