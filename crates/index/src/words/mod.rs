//! Finding records by the words and codes in their payloads. `docs/words.md` is the manual.
//!
//! A string is `fold`ed and `split` into *terms*, in one way for payloads and for queries. The word
//! index, among the records, says which rows have each term.

mod all_words;
mod base64;
mod decimals;
mod fold;
mod nearness;
mod part;
mod payload_terms;
mod query;
mod rank;
mod split;
mod strings;
mod term;
mod top;
mod typos;
mod weights;

pub(crate) use all_words::AllWords;
pub(crate) use nearness::Landmarks;
pub use nearness::{DistanceScale, Placed};
pub use payload_terms::{PayloadTerms, TermCache};
pub use query::{MAX_TEXT_BYTES, TextError, TextQuery, WordCounts};
pub use rank::{Ranker, WordScore};
pub(crate) use split::for_each_term;
pub(crate) use strings::for_each_string;
pub(crate) use term::{BREVITY_BITS, Term, brevity};
pub(crate) use weights::may_rank_by_guess;
