//! The back office's calls about files.

use bytes::Bytes;
use cellsync::FileName;
use cellsync_cloud::api::{SharedFiles, StoredFile};
use serde_json::json;

use super::{Admin, Reply};

impl Admin {
    pub async fn put_file(&self, region: &str, bytes: &[u8]) -> Reply<StoredFile> {
        self.send("POST", &format!("regions/{region}/files"), bytes.into()).await.parsed()
    }

    pub async fn file(&self, region: &str, name: FileName) -> Reply<Bytes> {
        self.send("GET", &format!("regions/{region}/files/{name}"), Vec::new()).await
    }

    pub async fn share_file(&self, region: &str, name: FileName) -> Reply<SharedFiles> {
        self.call("POST", &format!("regions/{region}/files/share"), json!({"names": [name]})).await
    }
}
