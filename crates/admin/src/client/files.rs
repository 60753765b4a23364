//! Calls about a region's files.

use bytes::Bytes;
use cellsync_server::MAX_RECORDS;
use reqwest::{Method, StatusCode};
use tokio::time::timeout;

use super::{Result, TIMEOUT, decode, region_path};
use crate::*;

/// How often a download begins, if it is cut or altered on its way.
const DOWNLOAD_TRIES: usize = 3;

/// Whether the answer to a `GET` of this path is a file's bytes.
pub(super) fn names_a_file(path: &str) -> bool {
    matches!(path.split('/').collect::<Vec<_>>()[..], ["regions", _, "files", name] if name.parse::<FileName>().is_ok())
}

impl Client {
    /// Stores a file of up to [`MAX_FILE_BYTES`], which the region's tablets can then read.
    pub async fn put_file(&self, region: &str, bytes: impl Into<Bytes>) -> Result<FileName> {
        let bytes = bytes.into();
        if bytes.len() > MAX_FILE_BYTES {
            return Err(ClientError::Setup(format!(
                "the file has {} bytes, but may have {MAX_FILE_BYTES} at most",
                bytes.len()
            )));
        }
        let (name, path) = (FileName::of(&bytes), region_path(region, "/files"));
        let stored: StoredFile = decode(self.send(Method::POST, &path, bytes).await?).await?;
        (stored.name == name).then_some(name).ok_or(ClientError::Altered(name))
    }

    /// A file's bytes, whether or not it is shared. There are none until its tablet has sent it.
    pub async fn file(&self, region: &str, name: FileName) -> Result<Option<Vec<u8>>> {
        let (path, mut failure) =
            (region_path(region, &format!("/files/{name}")), ClientError::Cut);
        for _ in 0..DOWNLOAD_TRIES {
            let mut response = match self.send(Method::GET, &path, Bytes::new()).await {
                // A node that lacks the route, or a proxy, knows nothing of the file.
                Err(ClientError::Refused { status: StatusCode::NOT_FOUND, message })
                    if message.starts_with(&format!("there is no file {name}")) =>
                {
                    return Ok(None);
                }
                outcome => outcome?,
            };
            let mut bytes = Vec::new();
            failure = loop {
                match timeout(TIMEOUT, response.chunk()).await {
                    Ok(Ok(Some(chunk))) if bytes.len() <= MAX_FILE_BYTES => bytes.extend(&chunk),
                    Ok(Ok(None)) if FileName::of(&bytes) == name => return Ok(Some(bytes)),
                    Ok(Ok(_)) => break ClientError::Altered(name),
                    Ok(Err(_)) | Err(_) => break ClientError::Cut,
                }
            };
        }
        Err(failure)
    }

    /// Lets the region's tablets read these files.
    pub async fn share_files(&self, region: &str, names: &[FileName]) -> Result<SharedFiles> {
        let (path, mut all) = (region_path(region, "/files/share"), SharedFiles::default());
        for names in names.chunks(MAX_FILE_NAMES) {
            let some: SharedFiles = self.post(&path, &ShareFiles { names: names.into() }).await?;
            all.shared.extend(some.shared);
            all.missing.extend(some.missing);
        }
        Ok(all)
    }

    /// A page of the region's files, from the start or after a name.
    pub async fn files(&self, region: &str, after: Option<FileName>) -> Result<FilePage> {
        let after = after.map_or(String::new(), |name| format!("&after={name}"));
        self.get(&region_path(region, &format!("/files?limit={MAX_RECORDS}{after}"))).await
    }

    /// Deletes files, and says how many. It takes any number of names, and goes through every page of
    /// a delete by age.
    pub async fn delete_files(&self, region: &str, asked: &DeleteFiles) -> Result<u64> {
        let (path, mut deleted) = (region_path(region, "/files/delete"), 0);
        let no_names = asked.names.is_empty().then_some(&[][..]);
        for names in asked.names.chunks(MAX_FILE_NAMES).chain(no_names) {
            let mut part = DeleteFiles { names: names.into(), paged: names.is_empty(), ..*asked };
            loop {
                let page: DeletedFiles = self.post(&path, &part).await?;
                (deleted, part.after) = (deleted + page.deleted, page.next);
                if page.next.is_none() {
                    break;
                }
            }
        }
        Ok(deleted)
    }
}
