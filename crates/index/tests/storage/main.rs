//! The index against a plain map, on a disk that crashes, fails, fills up and rots.

#![allow(clippy::disallowed_methods, reason = "it runs on real threads and clocks")]

mod counts;
mod crashes;
mod damage;
mod filters;
mod guesses;
mod histories;
mod loading;
mod model;
mod originals;
mod outages;
mod passing_errors;
mod space;
mod times;
mod upgrade;
mod varied_fields;
mod word_model;
mod word_ranking;
mod words;
