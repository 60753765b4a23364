//! The index against a plain map, on a disk that crashes, fails, fills up and rots.

mod crashes;
mod histories;
mod model;
