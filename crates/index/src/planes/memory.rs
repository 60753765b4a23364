//! Memory for planes.

pub(super) use crate::lines::Lines;
