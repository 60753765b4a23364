//! Settings, records and the captures feed.

use bytes::Bytes;
use reqwest::{Method, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::{ClientError, Result, done, escape, region_path};
use crate::*;

impl Client {
    /// The collection's settings.
    pub async fn collection(&self) -> Result<CollectionSettings> {
        self.get("collection").await
    }

    /// Sets the collection's settings.
    pub async fn put_collection(&self, settings: &CollectionSettings) -> Result<()> {
        done(self.json(Method::PUT, "collection", settings).await?).await
    }

    /// Creates a region, or changes its settings.
    pub async fn put_region(&self, region: &str, settings: &RegionSettings) -> Result<()> {
        done(self.json(Method::PUT, &region_path(region, ""), settings).await?).await
    }

    /// A region, with every write confirmed so far.
    pub async fn region(&self, region: &str) -> Result<RegionInfo> {
        self.get(&region_path(region, "")).await
    }

    /// Writes to a region, and returns the first version that has the changes.
    pub async fn change(&self, region: &str, changes: &Changes) -> Result<u64> {
        Ok(self.change_in_part(region, changes).await?.version)
    }

    /// The same, with the ids that [`Changes::unless_written_since`] has left out.
    pub async fn change_in_part(&self, region: &str, changes: &Changes) -> Result<Changed> {
        self.post(&region_path(region, "/changes"), changes).await
    }

    /// Up to `limit` of a region's confirmed adds, from the start or after a cursor.
    pub async fn captures(
        &self,
        region: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Captures> {
        let after = after.map(|cursor| format!("&after={}", escape(cursor))).unwrap_or_default();
        let path = region_path(region, &format!("/captures?encoding=base64&limit={limit}{after}"));
        Ok(self.get::<Captures<Base64>>(&path).await?.map(|vector| vector.0))
    }

    /// The cursor after every add that the region has confirmed so far. No capture counts as read,
    /// and nothing before the cursor `after` need be readable.
    pub async fn end_of_captures(&self, region: &str, after: &str) -> Result<String> {
        let path = region_path(
            region,
            &format!("/captures?limit=1&skip={}&after={}", u64::MAX, escape(after)),
        );
        Ok(self.get::<Captures>(&path).await?.next)
    }

    /// Lets the captures before a page's `next` cursor expire.
    pub async fn ack(&self, region: &str, cursor: &str) -> Result<()> {
        let ack = Acknowledgement { cursor: cursor.into() };
        done(self.json(Method::POST, &region_path(region, "/captures/ack"), &ack).await?).await
    }

    /// Makes records of those of `ids` that are held captures and have not been deleted.
    pub async fn promote(&self, region: &str, ids: Vec<String>) -> Result<Promoted> {
        self.promote_with(region, &Promote { ids: Some(ids), ..Promote::default() }).await
    }

    /// The same, for captures that are named by their orders or by a cursor.
    pub async fn promote_with(&self, region: &str, asked: &Promote) -> Result<Promoted> {
        self.post(&region_path(region, "/promote"), asked).await
    }

    /// A page of a region's records that match a filter.
    pub async fn list(&self, region: &str, asked: &List) -> Result<Listed> {
        self.post(&region_path(region, "/list"), asked).await
    }

    /// How many of a region's records match a filter.
    pub async fn count(&self, region: &str, asked: &Count) -> Result<Counts> {
        self.post(&region_path(region, "/count"), asked).await
    }

    /// What has become of some ids.
    pub async fn lookup(&self, region: &str, asked: &Lookup) -> Result<LookedUp> {
        self.post(&region_path(region, "/captures/lookup"), asked).await
    }

    /// A region's conflicts that no later write has settled, oldest first.
    pub async fn conflicts(&self, region: &str) -> Result<Vec<crate::Conflict>> {
        let (mut all, mut path) = (Vec::new(), region_path(region, "/conflicts"));
        loop {
            let page: crate::ConflictPage = self.get(&path).await?;
            all.extend(page.conflicts);
            let Some(next) = page.next else { return Ok(all) };
            path = region_path(region, &format!("/conflicts?after={}", escape(&next)));
        }
    }

    /// Deletes a region that has no devices, and no held captures that are not acknowledged.
    pub async fn delete_region(&self, region: &str) -> Result<()> {
        done(self.send(Method::DELETE, &region_path(region, ""), Bytes::new()).await?).await
    }

    /// A record as it was given, if the region has it.
    pub async fn record(&self, region: &str, id: &str) -> Result<Option<Record>> {
        let find = async {
            // A proxy may tidy such an id in a path, and a lookup has its ids in the body.
            if id.split('/').any(|step| ["", ".", ".."].contains(&step)) {
                let asked = Lookup { ids: vec![id.into()], writes: false };
                match self.lookup(region, &asked).await?.ids.pop() {
                    Some(IdReport {
                        id,
                        state: IdState::Record,
                        vector: Some(vector),
                        payload,
                        ..
                    }) => {
                        return Ok(Some(Record { id, vector, payload }));
                    }
                    Some(IdReport { state: IdState::Held, .. }) => {}
                    _ => return Ok(None),
                }
            }
            match self.get(&region_path(region, &format!("/records/{}", escape(id)))).await? {
                record @ Record { .. } if record.id == id => Ok(Some(record)),
                _ => {
                    Err(ClientError::Setup(format!("a proxy has changed the id {id:?} in a path")))
                }
            }
        };
        match find.await {
            Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => Ok(None),
            outcome => outcome,
        }
    }

    /// [`Client::search`], with the answer as JSON text. Long numbers in payloads keep their digits.
    pub async fn search_raw(
        &self,
        region: &str,
        request: &impl Serialize,
    ) -> Result<Box<RawValue>> {
        self.search_as(region, request).await
    }

    /// [`Client::search`], with the answer as any type.
    pub async fn search_as<T: DeserializeOwned>(
        &self,
        region: &str,
        request: &impl Serialize,
    ) -> Result<T> {
        self.post(&region_path(region, "/search"), request).await
    }

    /// Searches some `regions` as one, or all of them. The request and the answer are as on a device,
    /// but there is no `text`. An answer of type `Box<RawValue>` keeps the digits of long numbers.
    pub async fn search_regions<T: DeserializeOwned>(
        &self,
        regions: Option<&[String]>,
        request: &impl Serialize,
    ) -> Result<T> {
        #[derive(Serialize)]
        struct InRegions<'a, R> {
            regions: Option<&'a [String]>,
            #[serde(flatten)]
            request: R,
        }
        self.post("search", &InRegions { regions, request }).await
    }

    /// Searches a region. The request and the answer are as on a device.
    pub async fn search(
        &self,
        region: &str,
        request: &impl Serialize,
    ) -> Result<serde_json::Value> {
        self.post(&region_path(region, "/search"), request).await
    }
}
