//! What file managers, file systems and sync tools leave in any folder that they see.

const FILES: [&str; 8] = [
    ".DS_Store",
    ".localized",
    "Thumbs.db",
    "desktop.ini",
    ".directory",
    ".nomedia",
    ".keep",
    ".gitkeep",
];
const FOLDERS: [&str; 5] =
    ["lost+found", "@eaDir", "#recycle", "$RECYCLE.BIN", "System Volume Information"];

/// Whether a file with this name is some other program's.
pub fn is_litter(name: &str) -> bool {
    FILES.iter().any(|known| known.eq_ignore_ascii_case(name))
        // macOS keeps attributes in the first kind, and NFS a removed file that is open in the second.
        || ["._", ".nfs"].iter().any(|start| name.starts_with(start))
        // Hadoop's mark of a folder in a bucket.
        || name.ends_with("_$folder$")
}

/// Whether a folder with this name is the file system's or its server's. No region can have such a name.
pub fn is_system_folder(name: &str) -> bool {
    FOLDERS.contains(&name)
}
