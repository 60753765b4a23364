//! Running one load as several processes, since each may open only so many files.
//!
//! The first is part 1, and has the nodes. It starts the others with its own arguments and an
//! [`Assignment`].

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{ChildStdin, Command, Stdio};
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Signal, getpid, getrlimit, kill_process};
use serde::{Deserialize, Serialize};

use super::{Plan, Results};
use crate::flags::Part;
use crate::harness::{Cloud, Harness, Meeting};

/// A client has three connections, and five or more while the nodes are late.
const FILES_PER_CLIENT: u64 = 10;

/// What one of the other parts is told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    number: u64,
    total: u64,
    nodes: Vec<String>,
    stand_in: Vec<String>,
    ca: Option<PathBuf>,
    /// The first part's.
    folder: PathBuf,
}

impl Assignment {
    pub fn parse(json: &str) -> Result<Assignment> {
        Ok(serde_json::from_str(json)?)
    }

    fn file(&self, ending: &str) -> PathBuf {
        self.folder.join(format!("part-{}{ending}", self.number))
    }

    /// Does this part of the whole run's `plan`, and leaves the outcome for the first.
    pub(super) fn run(
        &self,
        plan: &Plan,
        drive: impl FnOnce(&Plan) -> Result<Results>,
    ) -> Result<()> {
        // The pipe closes when the first part ends, however it does.
        std::thread::spawn(|| {
            std::io::stdin().lines().for_each(drop);
            kill_process(getpid(), Signal::TERM)
        });
        let mut plan = share(plan, self.number, self.total);
        plan.stand_in.clone_from(&self.stand_in);
        let deployment = &mut plan.shift.deployment;
        (deployment.cloud, deployment.ca) = (self.nodes.clone(), self.ca.clone());
        (deployment.dir, deployment.meeting) = (Some(self.file("")), Some(self.folder.clone()));
        Ok(fs::write(self.file(".json"), serde_json::to_vec(&drive(&plan)?)?)?)
    }
}

/// The first part's share of a run, which is all if one process can hold it.
pub fn first_share(plan: &Plan) -> Plan {
    let files = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    let needed = (plan.clients as u64 * FILES_PER_CLIENT).div_ceil(files);
    match plan.processes.map_or(needed, |processes| processes as u64) {
        total @ 2.. if plan.shift.deployment.cloud.is_empty() => share(plan, 1, total),
        _ => plan.clone(),
    }
}

fn share(plan: &Plan, number: u64, total: u64) -> Plan {
    let mut plan = plan.clone();
    for count in [&mut plan.clients, &mut plan.shift.regions] {
        *count = count.div_ceil(total as usize);
    }
    plan.shift.tablets = (plan.shift.tablets + (total - number) as usize) / total as usize;
    plan.shift.part = Part::new(number, total);
    plan
}

/// The other parts. They end when this is dropped.
#[derive(Default)]
pub struct Others(Vec<(Option<ChildStdin>, JoinHandle<Result<Results>>)>);

impl Others {
    pub fn start(harness: &Harness, cloud: &Cloud, total: u64) -> Result<Others> {
        let start = |number| {
            let assignment = Assignment {
                number,
                total,
                nodes: cloud.endpoints.iter().map(|node| node.url.clone()).collect(),
                stand_in: cloud.stand_in.iter().map(|it| it.first().url.clone()).collect(),
                ca: cloud.ca_file.clone(),
                folder: harness.folder().into(),
            };
            let mut command = Command::new(std::env::current_exe()?);
            command.args(std::env::args_os().skip(1)).env("CELLSYNC_ADMIN_KEY", cloud.key.expose());
            command.arg("--assignment").arg(serde_json::to_string(&assignment)?);
            command.stdin(Stdio::piped()).stderr(File::create(assignment.file(".log"))?);
            let mut child = command.spawn()?;
            let pipe = child.stdin.take();
            let mut finish = move |assignment: &Assignment| {
                let status = child.wait()?;
                let log = fs::read_to_string(assignment.file(".log"))?;
                let last = log.lines().last().unwrap_or_default();
                ensure!(status.success(), "part {number} ended with {status}: {last}");
                Ok(serde_json::from_slice(&fs::read(assignment.file(".json"))?)?)
            };
            let wait = move || {
                finish(&assignment).inspect_err(|error| Meeting(&assignment.folder).call_off(error))
            };
            Ok((pipe, std::thread::spawn(wait)))
        };
        (2..=total).map(start).collect::<Result<_>>().map(Others).context("can't start a part")
    }

    /// Waits for each, and adds its outcome to `ours`.
    pub(super) fn join(self, ours: &mut Results) -> Result<()> {
        for (_pipe, part) in self.0 {
            ours.merge(part.join().expect("waiting doesn't panic")?)?;
        }
        Ok(())
    }
}
