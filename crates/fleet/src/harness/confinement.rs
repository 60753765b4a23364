//! Holding a process to a tablet's cores and memory, and measuring what it uses. Linux only.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// What a process is held to.
#[derive(Default)]
pub struct Confinement {
    pub cores: Vec<usize>,
    pub memory: Option<MemoryCap>,
}

impl Confinement {
    pub fn spawn(&self, command: &mut Command) -> Result<Child> {
        // A child inherits the cores of the thread that starts it, so it never sees the others.
        let spawn = || {
            pin_thread(&self.cores)?;
            command
                .spawn()
                .with_context(|| format!("can't run {}", command.get_program().display()))
        };
        let child = std::thread::scope(|scope| scope.spawn(spawn).join().expect("it can't panic"))?;
        if let Some(cap) = &self.memory {
            fs::write(cap.group.join("cgroup.procs"), child.id().to_string())?;
        }
        Ok(child)
    }
}

/// Takes the first `count` cores from this thread, and from all that it starts later. Each of the
/// `nodes` gets its own share of them, or else one that it shares.
pub fn set_cores_aside(count: usize, nodes: usize) -> Result<Vec<Vec<usize>>> {
    let allowed = allowed_cores()?;
    ensure!(count < allowed.len(), "--node-cores must leave some of the {} cores", allowed.len());
    let (theirs, ours) = allowed.split_at(count);
    pin_thread(ours)?;
    Ok((0..nodes)
        .map(|node| theirs[node % count..].iter().step_by(nodes).copied().collect())
        .collect())
}

/// The cores that this process may use.
#[cfg(target_os = "linux")]
pub fn allowed_cores() -> Result<Vec<usize>> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

#[cfg(target_os = "linux")]
fn pin_thread(cores: &[usize]) -> Result<()> {
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    if !cores.is_empty() {
        rustix::thread::sched_setaffinity(None, &set)?;
    }
    Ok(())
}

/// Other systems can't pin a process, so they offer no cores to pin it to.
#[cfg(not(target_os = "linux"))]
pub fn allowed_cores() -> Result<Vec<usize>> {
    Ok(Vec::new())
}

#[cfg(not(target_os = "linux"))]
fn pin_thread(_cores: &[usize]) -> Result<()> {
    Ok(())
}

/// A child of this process's own memory cgroup. Unlike an rlimit, it counts page cache.
pub struct MemoryCap {
    group: PathBuf,
}

impl MemoryCap {
    /// It fails without the right to make cgroups.
    pub fn new(name: &str, bytes: u64) -> Result<MemoryCap> {
        let groups = fs::read_to_string("/proc/self/cgroup")?;
        let find = |marker| groups.lines().find_map(|line| Some(line.split_once(marker)?.1));
        let (own, limit) = match find(":memory:/") {
            Some(own) => (Path::new("memory").join(own), "memory.limit_in_bytes"),
            None => (find("0::/").context("there is no memory cgroup")?.into(), "memory.max"),
        };
        let name = format!("cellsync-{}-{name}", std::process::id());
        let group = Path::new("/sys/fs/cgroup").join(own).join(name);
        fs::create_dir(&group).context("can't make a cgroup")?;
        let cap = MemoryCap { group };
        fs::write(cap.group.join(limit), bytes.to_string()).context("can't limit a cgroup")?;
        Ok(cap)
    }

    /// Removes the cgroup, which must have no process left.
    pub fn release(&self) {
        fs::remove_dir(&self.group).ok();
    }
}

impl Drop for MemoryCap {
    fn drop(&mut self) {
        self.release();
    }
}

/// What a process has used since it started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Footprint {
    /// Anonymous resident memory: its heap and stacks, but no mapped files.
    pub heap_bytes: u64,
    /// What the page cache couldn't give it.
    pub read_bytes: u64,
    pub written_bytes: u64,
}

impl Footprint {
    pub fn of(pid: u32) -> Option<Footprint> {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
        let text = read("status")? + &read("io")?;
        let field = |name| -> Option<u64> {
            let line = text.lines().find_map(|line| line.strip_prefix(name))?;
            line.split_whitespace().next()?.parse().ok()
        };
        Some(Footprint {
            heap_bytes: field("RssAnon:")? * 1024,
            read_bytes: field("read_bytes:")?,
            written_bytes: field("write_bytes:")?,
        })
    }

    /// Adds what was used between two samples of one process, and keeps the peak of the heap.
    pub fn plus(self, before: Footprint, after: Footprint) -> Footprint {
        Footprint {
            heap_bytes: self.heap_bytes.max(after.heap_bytes),
            read_bytes: self.read_bytes + after.read_bytes - before.read_bytes,
            written_bytes: self.written_bytes + after.written_bytes - before.written_bytes,
        }
    }
}

/// The room that a folder takes on disk. Files that vanish meanwhile count for nothing.
pub fn disk_bytes(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => disk_bytes(&entry.path()),
        other => other.map_or(0, |metadata| metadata.blocks() * 512),
    };
    entries.map(size).sum()
}
