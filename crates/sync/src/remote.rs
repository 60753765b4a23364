//! The cloud, as the source of a region's downloads.

use cellsync_host::Host;
use cellsync_protocol::{Digest, Resource, routes, seal};
use cellsync_replica::{Error, Result, Sink, Source};
use http::StatusCode;

use crate::Region;
use crate::budget::Budget;
use crate::failure::{Attempt, Failure};
use crate::link::{Link, Purpose, Request};

/// A region's resources in the cloud.
pub struct Remote<'a, R> {
    pub link: &'a Link,
    pub region: &'a R,
    pub host: &'a Host,
    pub budget: &'a Budget,
}

impl<R: Region> Remote<'_, R> {
    fn get(&self, path: String, skip: u64) -> Request {
        let (limit, budget) = (self.budget.download_limit(0), self.budget.clone());
        Request { path, skip, limit, budget, ..Request::default() }
    }

    fn fetch(&self, resource: &Resource, offset: u64) -> Request {
        let body = seal(resource);
        let limit = self.budget.download_limit(body.len() as u64);
        let path = routes::fetch_at_most(self.region.name(), offset, limit);
        let nonce = Some(hex::encode(self.host.random::<8>()));
        Request { limit, nonce, ..Request::post(Purpose::Download, path, body, self.budget) }
    }

    /// The inner error is the sink's own, which must reach the caller as it is.
    async fn download(&self, request: Request, sink: &mut Sink<'_>) -> Attempt<Result<()>> {
        let mut refusal = None;
        let read = self.link.download(request, |bytes| {
            self.region.admit(bytes.len() as u64)?;
            sink(bytes).map_err(|error| {
                refusal = Some(error);
                Failure::Gone
            })
        });
        let outcome = read.await;
        // nginx keeps back even the head of a reply for which its copy has no bytes.
        if matches!(outcome, Err(Failure::Stalled)) {
            refusal = sink(&[]).err();
        }
        refusal.map_or(outcome.map(Ok), |error| Ok(Err(error)))
    }
}

fn source_error(failure: Failure) -> Error {
    // Asking again would get the same answer, and only a poll can name another step.
    if matches!(failure, Failure::Gone) || failure.rejects_request() {
        return Error::Gone;
    }
    Error::Source(Box::new(failure))
}

#[async_trait::async_trait]
impl<R: Region> Source for Remote<'_, R> {
    async fn read(&self, resource: &Resource, offset: u64, sink: &mut Sink<'_>) -> Result<()> {
        self.download(self.fetch(resource, offset), sink).await.map_err(source_error)?
    }

    fn has_sketches(&self) -> bool {
        true
    }

    /// A download sets aside nearly all of a limited budget.
    fn overlaps_requests(&self) -> bool {
        self.budget.left().is_none()
    }

    async fn read_receipts(
        &self,
        target: Digest,
        resource: &Resource,
        offset: u64,
        sink: &mut Sink<'_>,
    ) -> Result<()> {
        let mut request = self.fetch(resource, offset);
        request.headers.push((routes::TARGET_HEADER, target.to_string()));
        request.headers.push((routes::PAGED_HEADER, "1".into()));
        self.download(request, sink).await.map_err(source_error)?
    }

    async fn read_cacheable(
        &self,
        name: Digest,
        resource: &Resource,
        offset: u64,
        sink: &mut Sink<'_>,
    ) -> Result<()> {
        if let Resource::Pack(digest) = resource {
            let request = self.get(routes::pack(self.region.name(), *digest), offset);
            return self.download(request, sink).await.map_err(source_error)?;
        }
        let request = Request {
            headers: vec![(routes::RESOURCE_HEADER, resource.to_header())],
            ..self.get(routes::records(self.region.name(), name), offset)
        };
        match self.download(request, sink).await {
            // A proxy may refuse the long header.
            Err(Failure::Status { status, .. })
                if status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS => {}
            outcome => return outcome.map_err(source_error)?,
        }
        self.read(resource, offset, sink).await
    }
}
