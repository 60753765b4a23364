//! Giving regions to writers by their load, so that no node gets much more than its share.
//!
//! This is rendezvous hashing with bounded loads. A region weighs as many devices as upload to it.
//! Every node works it out from the same control log and membership, so they mostly agree.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::rank;

/// A node takes a region while that leaves it under this percentage of the mean load.
const MOST_PERCENT: usize = 103;

#[derive(Default)]
pub(super) struct Placement {
    loads: BTreeMap<String, usize>,
    nodes: Vec<String>,
    /// Each region's place in `nodes`.
    writers: BTreeMap<String, usize>,
}

impl Placement {
    pub fn set_loads(&mut self, loads: BTreeMap<String, usize>) {
        if loads != self.loads {
            *self = Placement { loads, ..Placement::default() };
        }
    }

    /// The writer of a region that has a load, among the sorted `nodes`.
    pub fn writer<'a>(&mut self, region: &str, nodes: &[&'a str]) -> Option<&'a str> {
        if self.nodes != nodes {
            self.place(nodes);
        }
        self.writers.get(region).map(|&node| nodes[node])
    }

    fn place(&mut self, nodes: &[&str]) {
        let most = self.loads.values().sum::<usize>() * MOST_PERCENT / (100 * nodes.len());
        let (mut regions, mut held) = (Vec::from_iter(&self.loads), vec![0; nodes.len()]);
        regions.sort_by_key(|&(_, load)| Reverse(load));
        let place = |(region, load): (&String, &usize)| {
            let with_room = (0..nodes.len()).filter(|&node| held[node] + load <= most);
            let emptiest = (0..nodes.len()).min_by_key(|&node| held[node]).unwrap_or(0);
            let node = with_room.max_by_key(|&node| rank(region, nodes[node])).unwrap_or(emptiest);
            held[node] += load;
            (region.clone(), node)
        };
        self.writers = regions.into_iter().map(place).collect();
        self.nodes = nodes.iter().map(|&url| url.into()).collect();
    }
}
