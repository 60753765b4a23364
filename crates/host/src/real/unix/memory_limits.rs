//! How much memory Linux would still give this process.
//!
//! It counts what is free or can be reclaimed, and so needs no list of what can't: heaps, shared
//! memory, locked pages and the kernel's own. Offered pages lie on the lists of files' pages.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use rustix::process::{Resource, getrlimit};

/// A control group of version 1 that has no limit gives more than this.
const NO_LIMIT: u64 = 1 << 62;

/// Where control groups are as a rule, for a process that may not read its table of mounts.
const USUAL_MOUNTS: &str = "\
    0 0 0:0 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw\n\
    0 0 0:0 / /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n";

/// The names that a version of control groups has for things.
#[derive(Debug, PartialEq)]
struct Version {
    limits: &'static [&'static str],
    usage: &'static str,
    /// Labels in `memory.stat`.
    reclaimable: &'static [&'static str],
}

const FIRST: Version = Version {
    limits: &["memory.limit_in_bytes"],
    usage: "memory.usage_in_bytes",
    reclaimable: &["total_active_file ", "total_inactive_file "],
};

const SECOND: Version = Version {
    limits: &["memory.max", "memory.high"],
    usage: "memory.current",
    reclaimable: &["active_file ", "inactive_file ", "slab_reclaimable "],
};

/// This process's anonymous resident memory, where the system tells it.
pub fn heap_bytes() -> Option<u64> {
    kilobytes("/proc/self/status", "RssAnon:")
}

/// What is free or can be reclaimed, within the machine and the process's control groups.
pub fn reclaimable_bytes() -> Option<u64> {
    static MOUNTS: LazyLock<Vec<Mount>> =
        LazyLock::new(|| Mount::all(&(text("/proc/self/mountinfo") + USUAL_MOUNTS)));
    let in_groups = reclaimable_in_groups(&MOUNTS, &text("/proc/self/cgroup"));
    kilobytes("/proc/meminfo", "MemAvailable:").into_iter().chain(in_groups).min()
}

/// How much more the process may map, if that has a limit.
pub fn mappable_bytes() -> Option<u64> {
    let left = |(resource, label)| {
        Some(getrlimit(resource).current?.saturating_sub(kilobytes("/proc/self/status", label)?))
    };
    [(Resource::Data, "VmData:"), (Resource::As, "VmSize:")].into_iter().filter_map(left).min()
}

/// The least over the `groups` of `/proc/self/cgroup`, and all that show above them.
fn reclaimable_in_groups(mounts: &[Mount], groups: &str) -> Option<u64> {
    let in_mount = |mount: &Mount| {
        let group = groups.lines().find_map(|line| mount.group_in(line))?;
        let folders = group.ancestors().map(|group| mount.folder.join(group));
        let folders = folders.filter(|folder| folder.is_dir()).enumerate();
        folders.filter_map(|(above, it)| mount.version.reclaimable_in(&it, above == 0)).min()
    };
    mounts.iter().filter_map(in_mount).min()
}

impl Version {
    /// What a group's limit leaves, if it has one. One that `is_own` may know of a limit above a
    /// container, which doesn't show otherwise.
    fn reclaimable_in(&self, group: &Path, is_own: bool) -> Option<u64> {
        let stat = std::cell::LazyCell::new(|| text(group.join("memory.stat")));
        let file = |name: &str| number(&text(group.join(name)), "");
        let inherited =
            (is_own && *self == FIRST).then(|| number(&stat, "hierarchical_memory_limit "));
        let limits = self.limits.iter().filter_map(|name| file(name)).chain(inherited.flatten());
        let limit = limits.min().filter(|&limit| limit < NO_LIMIT)?;
        let reclaimable = self.reclaimable.iter().filter_map(|label| number(&stat, label)).sum();
        // The two are not read at one moment.
        let pinned = file(self.usage).unwrap_or(0).saturating_sub(reclaimable);
        Some(limit.saturating_sub(pinned))
    }
}

/// A `folder` that shows the control group `root`, and those under it.
#[derive(Debug, PartialEq)]
struct Mount {
    version: &'static Version,
    root: PathBuf,
    folder: PathBuf,
}

impl Mount {
    /// Those of a `table` in the form of `/proc/self/mountinfo` that may have limits on memory.
    fn all(table: &str) -> Vec<Mount> {
        let mut all = Vec::new();
        for mount in table.lines().filter_map(Mount::parse) {
            if !all.contains(&mount) {
                all.push(mount);
            }
        }
        all
    }

    fn parse(line: &str) -> Option<Mount> {
        let (place, kind) = line.split_once(" - ")?;
        let version = match kind.split_once(' ')?.0 {
            "cgroup2" => &SECOND,
            "cgroup" if has_memory(kind.rsplit(' ').next()?) => &FIRST,
            _ => return None,
        };
        let unescaped = |path: &str| path.replace(r"\040", " ").replace(r"\134", r"\").into();
        let mut paths = place.split(' ').skip(3).map(unescaped);
        Some(Mount { version, root: paths.next()?, folder: paths.next()? })
    }

    /// Where under its folder the group lies that a `line` of `/proc/self/cgroup` names.
    fn group_in<'a>(&self, line: &'a str) -> Option<&'a Path> {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let is_its =
            if *self.version == FIRST { has_memory(controllers) } else { controllers.is_empty() };
        Path::new(group).strip_prefix(&self.root).ok().filter(|_| is_its)
    }
}

fn has_memory(controllers: &str) -> bool {
    controllers.split(',').any(|controller| controller == "memory")
}

/// A file that can't be read says nothing.
fn text(path: impl AsRef<Path>) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}

fn kilobytes(path: &str, label: &str) -> Option<u64> {
    Some(number(&text(path), label)? << 10)
}

/// The number after the first `label` that starts a line.
fn number(text: &str, label: &str) -> Option<u64> {
    let rest = text.lines().find_map(|line| line.strip_prefix(label))?;
    rest.trim_end_matches("kB").trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a process in `/pod/app` finds, if a folder with these `files` shows the group `root`.
    fn reclaimable(version: u8, root: &str, files: &[(&str, &str)]) -> Option<u64> {
        let folder = tempfile::Builder::new().prefix("a b").tempdir().unwrap();
        for (name, text) in files {
            let path = folder.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let (kind, groups) = match version {
            1 => ("cgroup cgroup rw,cpu,memory", "5:pids:/\n4:cpu,memory:/pod/app\n0::/\n"),
            _ => ("cgroup2 cgroup2 rw", "0::/pod/app\n"),
        };
        let shown = folder.path().to_str().unwrap().replace(' ', r"\040");
        let table = format!("40 36 0:36 {root} {shown} rw shared:9 - {kind}\n");
        reclaimable_in_groups(&Mount::all(&table), groups)
    }

    #[test]
    fn shared_memory_counts_against_a_limit_and_files_do_not() {
        let stat = "total_rss 20\ntotal_cache 310\ntotal_shmem 230\n\
                    total_inactive_file 50\ntotal_active_file 30\n";
        let first = [
            ("pod/app/memory.limit_in_bytes", "340\n"),
            ("pod/app/memory.usage_in_bytes", "335\n"),
            ("pod/app/memory.stat", stat),
        ];
        assert_eq!(reclaimable(1, "/", &first), Some(85));
        let stat = "anon 20\nfile 310\nshmem 230\ninactive_file 50\nactive_file 30\n";
        let second = [
            ("pod/app/memory.max", "340\n"),
            ("pod/app/memory.current", "335\n"),
            ("pod/app/memory.stat", stat),
        ];
        assert_eq!(reclaimable(2, "/", &second), Some(85));
    }

    #[test]
    fn a_limit_above_a_container_is_found() {
        let none = "9223372036854771712\n";
        let under = |stat| {
            let usage = ("memory.usage_in_bytes", "200\n");
            reclaimable(
                1,
                "/pod/app",
                &[("memory.limit_in_bytes", none), usage, ("memory.stat", stat)],
            )
        };
        assert_eq!(under("hierarchical_memory_limit 270\n"), Some(70));
        assert_eq!(under("hierarchical_memory_limit 9223372036854771712\n"), None);
    }

    #[test]
    fn the_tightest_limit_holds_on_any_group_that_a_mount_shows() {
        let under = |own: [&str; 2]| {
            let pod = [("memory.max", "1000\n"), ("memory.current", "900\n")];
            let app = [("app/memory.max", own[0]), ("app/memory.high", own[1])];
            reclaimable(2, "/pod", &[&pod[..], &app, &[("app/memory.current", "300\n")]].concat())
        };
        assert_eq!(under(["max\n", "max\n"]), Some(100));
        assert_eq!(under(["380\n", "max\n"]), Some(80));
        assert_eq!(under(["380\n", "350\n"]), Some(50));
    }
}
