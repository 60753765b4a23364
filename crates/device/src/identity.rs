//! Whose folder this is, and whether some options may open it.

use cellsync_protocol::{Collection, Digest, Dtype, Token};
use serde::{Deserialize, Serialize};

use crate::{Error, Options, Result};

/// The name of a plain embedded index's device, and of its one region.
const LOCAL: &str = "local";

/// What a folder remembers about itself. It holds no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub collection: Collection,
    pub device: String,
    /// It writes to the first.
    pub regions: Vec<String>,
    /// A hash of the last token. A plain embedded index has none.
    pub token: Option<Digest>,
    /// When all stored bytes were last checked, by the calendar.
    pub scrubbed_ms: u64,
}

impl Identity {
    /// Reconciles what a folder remembers with the options that it is opened with.
    pub fn resolve(
        stored: Option<Identity>,
        token: Option<&Token>,
        options: &Options,
        now_ms: u64,
    ) -> Result<Identity> {
        let identity = match (stored, token) {
            (Some(stored), Some(token)) => stored.with_token(token)?,
            (Some(stored), None) if stored.is_plain() || options.dim.is_none() => stored,
            (Some(Identity { device, .. }), None) => {
                return Err(Error::Mismatch(format!(
                    "the folder belongs to the device {device}: open it with its token"
                )));
            }
            (None, Some(token)) => Identity {
                collection: token.collection.clone(),
                device: token.device.clone(),
                regions: token.regions.clone(),
                token: Some(Digest::of_value(token)),
                scrubbed_ms: now_ms,
            },
            (None, None) => Identity::plain(options, now_ms)?,
        };
        identity.check(options)?;
        Ok(identity)
    }

    fn plain(options: &Options, now_ms: u64) -> Result<Identity> {
        let dim = options.dim.ok_or_else(|| {
            Error::Invalid("a new folder needs a token, or a dim for a plain embedded index".into())
        })?;
        let (metric, model) = (options.metric.unwrap_or_default(), options.model.clone());
        let collection = Collection { id: 0, dim, metric, model, dtype: Dtype::F32 };
        let (device, regions) = (LOCAL.into(), vec![LOCAL.into()]);
        Ok(Identity { collection, device, regions, token: None, scrubbed_ms: now_ms })
    }

    fn with_token(self, token: &Token) -> Result<Identity> {
        let mismatch = if self.is_plain() {
            "the folder holds a plain embedded index, which takes no token".into()
        } else if token.collection != self.collection {
            "the token is for another collection than the folder's".into()
        } else if token.device != self.device {
            format!(
                "the token is for the device {}, but the folder is {}'s",
                token.device, self.device
            )
        } else {
            let digest = Some(Digest::of_value(token));
            // The cloud may have reassigned the device since an old token was issued.
            let regions = if digest == self.token { self.regions } else { token.regions.clone() };
            return Ok(Identity { regions, token: digest, ..self });
        };
        Err(Error::Mismatch(mismatch))
    }

    fn check(&self, options: &Options) -> Result<()> {
        let Collection { dim, metric, model, .. } = &self.collection;
        let mismatch = if let Some(given) = options.dim.filter(|given| given != dim) {
            format!("dim is {given}, but the collection's is {dim}")
        } else if let Some(given) = options.metric.filter(|given| given != metric) {
            format!("the metric is {given:?}, but the collection's is {metric:?}")
        } else if let Some(given) =
            options.model.as_ref().filter(|&given| Some(given) != model.as_ref())
        {
            let named =
                model.as_ref().map_or("names none".into(), |model| format!("is for {model:?}"));
            format!("the model is {given:?}, but the collection {named}")
        } else {
            return Ok(());
        };
        Err(Error::Mismatch(mismatch))
    }

    pub fn is_plain(&self) -> bool {
        self.token.is_none()
    }
}
