//! Noticing that mapped pages aren't in memory, on a Unix system other than Linux.

/// A page for each fault of the whole process, since nothing counts one thread's reads.
///
/// Faults that read nothing count too. A page that was fetched in time takes only such a fault, and
/// fetching would otherwise stop as soon as it worked.
#[allow(unsafe_code)]
pub fn loaded_bytes() -> Option<u64> {
    // SAFETY: all zeros are a valid `rusage`, and the call writes only to it.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        (libc::getrusage(libc::RUSAGE_SELF, &mut usage) == 0).then_some(usage)?
    };
    Some(((usage.ru_majflt + usage.ru_minflt) as u64).wrapping_mul(super::page_size() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, RealDisk};

    #[test]
    fn reading_pages_that_are_not_mapped_yet_counts_as_loading() {
        let dir = tempfile::tempdir().unwrap();
        let file = RealDisk.create(&dir.path().join("file")).unwrap();
        file.write_at(0, &[7; 1 << 18]).unwrap();
        let (bytes, before) = (file.map(0..1 << 18).unwrap(), loaded_bytes().unwrap());
        assert!(bytes.iter().all(|&byte| byte == 7));
        assert!(loaded_bytes().unwrap() > before);
    }
}
