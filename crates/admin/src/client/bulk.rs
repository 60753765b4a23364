//! Whole regions in and out.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use cellsync_protocol::Digest;
use reqwest::{Method, Response, StatusCode};
use tokio::time::{sleep, timeout};

use super::{Result, TIMEOUT, decode, not_a_node, region_path};
use crate::*;

/// How often in a row a bundle is resumed without getting any further. The first pause is a
/// second, and each is twice the last.
const FRUITLESS_RESUMES: u32 = 4;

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

    /// [`Client::import`] under a request id of the caller's, which gets the first answer again if
    /// it is reused.
    pub async fn import_as(&self, region: &str, import: &Import, id: &str) -> Result<Imported> {
        let (path, body) = (region_path(region, "/import"), serde_json::to_vec(import)?);
        decode(self.send_as(id, Method::POST, &path, body.into()).await?).await
    }

    /// Makes a new version with the records of an earlier one, and returns it once devices can sync it.
    pub async fn rollback(&self, region: &str, version: u64) -> Result<u64> {
        let path = region_path(region, "/rollback");
        Ok(self.post::<Written>(&path, &Rollback { version }).await?.version)
    }

    /// Has a region encoded again from its originals, and says what is left once that has begun.
    pub async fn recode(&self, region: &str) -> Result<crate::Recoding> {
        let path = region_path(region, "/recode");
        super::decode(self.send(Method::POST, &path, Bytes::new()).await?).await
    }

    /// Writes a file that seeds a device with a region. A download that is cut goes on from there.
    pub async fn bundle(&self, region: &str, out: &mut (dyn Write + Send)) -> Result<()> {
        let path = region_path(region, "/bundle");
        let mut response = self.send(Method::GET, &path, Bytes::new()).await?;
        let layout_of = |response: &Response| response.headers().get(LAYOUT_HEADER).cloned();
        let (version, layout) = (version_of(&response), layout_of(&response));
        let (mut written, mut fruitless) = (0, 0);
        loop {
            let before = written;
            let cut = match save(response, out, &mut written).await {
                Err(cut @ (ClientError::Cut | ClientError::Network(_))) => cut,
                outcome => return outcome,
            };
            fruitless = if written > before { 0 } else { fruitless + 1 };
            let Some(version) = version.filter(|_| fruitless <= FRUITLESS_RESUMES) else {
                return Err(cut);
            };
            sleep(Duration::from_secs((1 << fruitless) / 2)).await;
            let rest = format!("{path}?version={version}&offset={written}");
            response = self.send(Method::GET, &rest, Bytes::new()).await?;
            // A node of another release may have other bytes.
            if version_of(&response) != Some(version) || layout_of(&response) != layout {
                return Err(cut);
            }
        }
    }

    /// Writes every record of a region as it was given, as JSON Lines.
    pub async fn export(&self, region: &str, out: &mut (dyn Write + Send)) -> Result<()> {
        self.download(&region_path(region, "/export"), out).await
    }

    /// The same, with only each record's id and payload.
    pub async fn export_payloads(&self, region: &str, out: &mut (dyn Write + Send)) -> Result<()> {
        self.download(&region_path(region, "/export?vectors=false"), out).await
    }

    async fn download(&self, path: &str, out: &mut (dyn Write + Send)) -> Result<()> {
        save(self.send(Method::GET, path, Bytes::new()).await?, out, &mut 0).await
    }
}

fn version_of(response: &Response) -> Option<u64> {
    response.headers().get(VERSION_HEADER)?.to_str().ok()?.parse().ok()
}

/// Writes a streamed body without its [`stream_end`], adds its length to `written`, and fails unless
/// it is whole.
async fn save(
    mut response: Response,
    out: &mut (dyn Write + Send),
    written: &mut u64,
) -> Result<()> {
    if !response.headers().contains_key(CHECKED_END_HEADER) {
        return Err(not_a_node(response.status()));
    }
    let (start, mut tail) = (*written, Vec::new());
    while let Some(chunk) = timeout(TIMEOUT, response.chunk()).await.or(Err(ClientError::Cut))?? {
        tail.extend_from_slice(&chunk);
        let body_bytes = tail.len().saturating_sub(STREAM_END_BYTES);
        out.write_all(tail.drain(..body_bytes).as_slice())?;
        *written += body_bytes as u64;
    }
    if tail != stream_end(*written - start) { Err(ClientError::Cut) } else { Ok(()) }
}
