//! Conditions on the top-level fields of payloads.

/// `{"FIELD": VALUE or [VALUES] or {"gte": N, "lt": N}}`. Every field must match.
#[derive(Clone, Debug, Default, serde::Deserialize)]
pub struct Filter {}
