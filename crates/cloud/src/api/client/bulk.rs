//! Whole regions in and out.

use std::io::Write;

use bytes::Bytes;
use cellsync_protocol::Digest;
use reqwest::{Method, StatusCode};

use super::{Result, decode, region_path};
use crate::api::*;

impl Client {
    /// Sends one finished [`ImportPart`](crate::ImportPart), unless the cloud has it from an
    /// earlier attempt, and returns its name. Several may be sent at once.
    pub async fn stage(&self, region: &str, part: Vec<u8>) -> Result<String> {
        let parts = region_path(region, "/parts");
        let staged: Staged = match self.get(&format!("{parts}/{}", Digest::of(&part))).await {
            Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => {
                decode(self.send(Method::POST, &parts, part.into()).await?).await?
            }
            outcome => outcome?,
        };
        Ok(staged.part)
    }

    /// Commits staged parts, and returns once devices can sync them.
    pub async fn import(&self, region: &str, import: &Import) -> Result<Imported> {
        self.post(&region_path(region, "/import"), import).await
    }

    /// Counts what an import would change, and changes nothing.
    pub async fn preview_import(&self, region: &str, import: &Import) -> Result<ImportPreview> {
        self.post(&region_path(region, "/import/preview"), import).await
    }

    /// [`Client::import`] under a request id of the caller's, which gets the first answer again if it is reused.
    pub async fn import_as(&self, region: &str, import: &Import, id: &str) -> Result<Imported> {
        let (path, body) = (region_path(region, "/import"), serde_json::to_vec(import)?);
        decode(self.send_as(id, Method::POST, &path, body.into()).await?).await
    }

    /// Writes a file that seeds a device with a region.
    pub async fn bundle(&self, region: &str, out: &mut (dyn Write + Send)) -> Result<()> {
        self.download(&region_path(region, "/bundle"), out).await
    }

    /// Writes every record of a region as it was given, as JSON Lines.
    pub async fn export(&self, region: &str, out: &mut (dyn Write + Send)) -> Result<()> {
        self.download(&region_path(region, "/export"), out).await
    }

    async fn download(&self, path: &str, out: &mut (dyn Write + Send)) -> Result<()> {
        let mut response = self.send(Method::GET, path, Bytes::new()).await?;
        while let Some(chunk) = response.chunk().await? {
            out.write_all(&chunk)?;
        }
        Ok(())
    }
}
