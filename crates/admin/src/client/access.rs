//! Devices' tokens and operators' keys.

use bytes::Bytes;
use reqwest::Method;

use super::{Result, decode, done, escape, own_answer};
use crate::*;

impl Client {
    /// Enrols devices, up to 10,000 at once, and returns their tokens in order.
    pub async fn enroll(&self, devices: Vec<Enrolment>) -> Result<Vec<String>> {
        let tokens: Tokens = self.post("devices", &Enrolments { devices }).await?;
        Ok(tokens.tokens)
    }

    /// Enrols the devices of `body`, which is [`Enrolments`] as JSON, under the caller's own
    /// `Idempotency-Key`. A later process gets the same tokens with the same keys and body.
    pub async fn enroll_repeatably(&self, request_key: &str, body: String) -> Result<Vec<String>> {
        let answer = self.send_as(request_key, Method::POST, "devices", body.into()).await?;
        Ok(decode::<Tokens>(answer).await?.tokens)
    }

    /// Gives a device other regions.
    pub async fn reassign(&self, device: &str, assignment: &Assignment) -> Result<()> {
        let path = format!("devices/{}", escape(device));
        done(self.json(Method::PUT, &path, assignment).await?).await
    }

    /// Revokes a device's token, on every node at once.
    pub async fn revoke(&self, device: &str) -> Result<()> {
        let path = format!("devices/{}", escape(device));
        done(self.send(Method::DELETE, &path, Bytes::new()).await?).await
    }

    /// Revokes a device's token, and has the tablet erase all but its unconfirmed captures at its
    /// next contact. It returns any [warning](Revoked::warning).
    pub async fn wipe(&self, device: &str) -> Result<Option<String>> {
        let path = format!("devices/{}?wipe=true", escape(device));
        let answer = own_answer(self.send(Method::DELETE, &path, Bytes::new()).await?).await?;
        Ok(serde_json::from_value::<Revoked>(answer.into())?.warning)
    }

    /// One device's line of the status.
    pub async fn device(&self, device: &str) -> Result<DeviceStatus> {
        self.get(&format!("devices/{}", escape(device))).await
    }

    /// The keys that work.
    pub async fn keys(&self) -> Result<Vec<KeyInfo>> {
        Ok(self.get::<Keys>("keys").await?.keys)
    }

    /// Makes a key, which works on every node at once.
    pub async fn create_key(&self, role: Role) -> Result<NewKey> {
        self.post("keys", &KeyRequest { role, name: None }).await
    }

    /// The same, with a name for the audit to show.
    pub async fn create_named_key(&self, role: Role, name: &str) -> Result<NewKey> {
        self.post("keys", &KeyRequest { role, name: Some(name.into()) }).await
    }

    /// Revokes any key but this client's own, by its id or name.
    pub async fn revoke_key(&self, id: &str) -> Result<()> {
        done(self.send(Method::DELETE, &format!("keys/{}", escape(id)), Bytes::new()).await?).await
    }
}
