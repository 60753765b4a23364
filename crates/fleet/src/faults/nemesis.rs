//! The faults that one machine can cause in its own processes, one after another.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use super::clients::Pace;
use super::{Fleet, Results};
use crate::harness::{Node, TabletProcess};
use crate::link::Network;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    KillNode,
    PauseNode,
    EmptyCache,
    OldCache,
    KillAllNodes,
    KillTablet,
    PauseTablet,
    TakeOffline,
}

impl Fault {
    const OF_NODES: [Fault; 5] = [
        Fault::KillNode,
        Fault::PauseNode,
        Fault::EmptyCache,
        Fault::OldCache,
        Fault::KillAllNodes,
    ];
    /// A tablet has the most ways to be caught in mid-write, so it is killed the most.
    const OF_TABLETS: [Fault; 5] = [
        Fault::KillTablet,
        Fault::KillTablet,
        Fault::KillTablet,
        Fault::PauseTablet,
        Fault::TakeOffline,
    ];

    pub fn description(self) -> &'static str {
        match self {
            Fault::KillNode => "a node is killed",
            Fault::PauseNode => "a node is paused",
            Fault::EmptyCache => "a node comes back with an empty disk",
            Fault::OldCache => "a node comes back with an old disk",
            Fault::KillAllNodes => "every node is killed",
            Fault::KillTablet => "a tablet is killed",
            Fault::PauseTablet => "a tablet is paused",
            Fault::TakeOffline => "a tablet goes offline",
        }
    }
}

/// Goes through the faults in shuffled rounds, so that even a short test meets each kind.
pub fn inject(fleet: &Fleet, pace: &mut Pace, results: &Mutex<Results>) -> Result<()> {
    let (harness, nodes) = (fleet.harness, &fleet.cloud.nodes);
    let mut round = Vec::new();
    while pace.wait(Duration::from_secs(fleet.plan.fault_every_s.into())) {
        if round.is_empty() {
            round.extend(Fault::OF_TABLETS);
            round.extend(Fault::OF_NODES.into_iter().filter(|_| !nodes.is_empty()));
            round.shuffle(&mut pace.random);
        }
        let fault = round.pop().expect("it was just filled");
        // Some outlast the time in which the other nodes must take over.
        let mean = Duration::from_secs(fleet.plan.fault_every_s.into());
        let lasts = mean.mul_f64(pace.random.random_range(0.0..2.0_f64).powi(2));
        harness.log(fault.description());
        let began = harness.clock.now();
        if Fault::OF_TABLETS.contains(&fault) {
            let (_, victim) = fleet.processes.choose(&mut pace.random).expect("there is a tablet");
            inject_tablet(victim, fault, lasts)?;
        } else if fault == Fault::KillAllNodes {
            nodes.iter().for_each(|node| node.server.kill());
            nodes.iter().try_for_each(|node| node.server.start())?;
        } else {
            inject_node(nodes.choose(&mut pace.random).expect("there is a node"), fault, lasts)?;
        }
        results.lock().record_fault(fault, began..harness.clock.now());
        harness.check_alive()?;
    }
    Ok(())
}

fn inject_tablet(victim: &TabletProcess, fault: Fault, lasts: Duration) -> Result<()> {
    match fault {
        Fault::PauseTablet => victim.server.pause(lasts),
        Fault::TakeOffline => {
            victim.link.switch_to(Network::Offline);
            std::thread::sleep(lasts);
            victim.link.switch_to(Network::Radio);
            Ok(())
        }
        _ => victim.crash().map(drop),
    }
}

fn inject_node(victim: &Node, fault: Fault, lasts: Duration) -> Result<()> {
    if fault == Fault::PauseNode {
        return victim.server.pause(lasts);
    }
    let old = victim.cache.with_extension("old");
    if fault == Fault::OldCache && !old.exists() {
        victim.server.kill();
        copy_folder(&victim.cache, &old)?;
        victim.server.start()?;
        std::thread::sleep(lasts);
    }
    victim.server.kill();
    if fault != Fault::KillNode {
        fs::remove_dir_all(&victim.cache)?;
    }
    if fault == Fault::OldCache {
        copy_folder(&old, &victim.cache)?;
    }
    std::thread::sleep(lasts);
    victim.server.start()
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name()))?,
            false => drop(fs::copy(entry.path(), to.join(entry.file_name()))?),
        }
    }
    Ok(())
}
