//! What a search in groups and pages needs of its filter.

use std::collections::BTreeMap;

use serde_json::Value;

use super::condition::{Condition, Test};
use super::{Expression, Filter};
use crate::records::field_index::Kind;

impl Filter {
    /// Also leaves out the records that have any of these `values` at `field`. That is no part of the
    /// JSON form.
    pub(crate) fn without_values(
        self,
        field: &str,
        values: impl IntoIterator<Item = (Kind, Vec<u8>)>,
    ) -> Filter {
        let mut keys = BTreeMap::<_, Vec<_>>::new();
        values.into_iter().for_each(|(kind, key)| keys.entry(kind).or_default().push(key));
        keys.values_mut().for_each(|keys| keys.sort_unstable());
        let excluded = Condition { field: field.into(), test: Test::AnyOf(keys) };
        let mut parts = match self.expression {
            Expression::All(parts) => parts,
            other => vec![other],
        };
        parts.push(Expression::Not(Expression::Condition(excluded).into()));
        // A filter with no source is taken to match everything.
        let source = self.source.or_else(|| Some("{}".into()));
        Filter { expression: Expression::All(parts), source, ..self }
    }

    /// The JSON form with sorted names and no spaces, unless it is empty. Some languages write the
    /// same object in another order each time.
    pub(crate) fn canonical_json(&self) -> Option<String> {
        let source = self.source.as_deref()?;
        Some(serde_json::from_str(source).map_or(source.into(), |json: Value| json.to_string()))
    }
}
