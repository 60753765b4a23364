//! Scanning blocks of one-bit codes.
