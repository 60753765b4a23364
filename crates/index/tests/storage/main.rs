//! The index against a plain map, on a disk that crashes, fails, fills up and rots.

mod crashes;
mod damage;
mod filters;
mod histories;
mod model;
mod originals;
mod space;
