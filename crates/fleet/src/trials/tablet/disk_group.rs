//! Counting and limiting a process's reads from the disk, by a child of this process's own cgroup.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// No disk takes this many requests a second. Linux counts them only where there is a limit.
const NO_LIMIT: u32 = 100_000_000;

pub struct DiskGroup {
    group: PathBuf,
    counter: PathBuf,
}

impl DiskGroup {
    /// For the disk that `dir` is on. It fails without the right to make cgroups.
    pub fn new(dir: &Path, reads_per_s: Option<u32>) -> Result<DiskGroup> {
        let (disk, most) = (whole_disk(dir)?, reads_per_s.unwrap_or(NO_LIMIT));
        let groups = fs::read_to_string("/proc/self/cgroup")?;
        let find = |marker| groups.lines().find_map(|line| Some(line.split_once(marker)?.1));
        let (own, [counter, limit], rule) = match find(":blkio:/") {
            Some(own) => (
                Path::new("blkio").join(own),
                ["blkio.throttle.io_serviced", "blkio.throttle.read_iops_device"],
                format!("{disk} {most}"),
            ),
            None => (
                find("0::/").context("there is no cgroup for disks")?.into(),
                ["io.stat", "io.max"],
                format!("{disk} riops={most}"),
            ),
        };
        let name = format!("cellsync-{}-disk", std::process::id());
        let group = Path::new("/sys/fs/cgroup").join(own).join(name);
        fs::create_dir(&group).context("can't make a cgroup")?;
        let made = DiskGroup { counter: group.join(counter), group };
        fs::write(made.group.join(limit), rule).context("can't limit a cgroup's reads")?;
        Ok(made)
    }

    /// Moves a process in, and gives the file for [`requests_so_far`].
    pub(super) fn admit(&self, pid: u32) -> Result<PathBuf> {
        fs::write(self.group.join("cgroup.procs"), pid.to_string())?;
        Ok(self.counter.clone())
    }
}

impl Drop for DiskGroup {
    fn drop(&mut self) {
        fs::remove_dir(&self.group).ok();
    }
}

/// The numbers of the disk that `dir` is on, since a partition can't be limited.
fn whole_disk(dir: &Path) -> Result<String> {
    let device = fs::metadata(dir)?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let block = PathBuf::from(format!("/sys/dev/block/{major}:{minor}"));
    let numbers = if block.join("partition").exists() { "../dev" } else { "dev" };
    let numbers = fs::read_to_string(block.join(numbers));
    Ok(numbers.with_context(|| format!("{} is on no disk", dir.display()))?.trim().to_owned())
}

/// How many reads a group has asked for, from its `counter` of either version.
pub(super) fn requests_so_far(counter: &Path) -> Result<u64> {
    let text = fs::read_to_string(counter)?;
    let reads = |line: &str| {
        let (_, rest) = line.split_once(" Read ").or_else(|| line.split_once(" rios="))?;
        rest.split(' ').next()?.parse::<u64>().ok()
    };
    Ok(text.lines().filter_map(reads).sum())
}
