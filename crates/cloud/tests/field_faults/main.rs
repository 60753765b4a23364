//! What goes wrong in the field, played by a real device against a real node on a virtual clock.

mod bundles;
mod histories;
mod link;
mod links;
mod months;
mod regions;
mod sharing;
mod site;
mod tablets;
