//! The log under races, pauses and lost replies.
