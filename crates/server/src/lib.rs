//! The HTTP conventions that a cloud node and a device's local API share.
//!
//! Bodies are [JSON](Json) of a stated size, every request carries a [`Key`], and every failure is
//! an [`ApiError`].

mod body;
mod error;
mod json;
mod key;
mod lists;
mod pace;
mod search;
mod uri;
mod values;

pub use body::{MAX_BODY_BYTES, MAX_RECORDS, check_count, discard, read_body, read_body_while};
pub use error::{ApiError, ErrorBody, ErrorDetail, with_json_errors};
pub use json::{Json, check_no_fields, parse, parse_optional, parse_row};
pub use key::{Key, KeyError, bearer};
pub use lists::{Counted, counted};
pub use pace::Pace;
pub use search::{HitView, MAX_SEARCH_BYTES, parse_search, search_response};
pub use uri::{Path, Query, check_query};
pub use values::{Payload, Vector};
