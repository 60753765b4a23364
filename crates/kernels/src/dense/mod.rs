//! Arithmetic on whole vectors and on record codes.
