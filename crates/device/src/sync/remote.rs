//! The cloud, as a replica's source.

use cellsync_protocol::{Resource, routes, seal};
use cellsync_replica::{Sink, Source};

use super::failure::Failure;
use super::link::{Link, Request};
use crate::context::Context;

/// A region's resources in the cloud.
pub struct Remote<'a> {
    pub link: &'a Link,
    pub region: &'a str,
    pub context: &'a Context,
}

#[async_trait::async_trait]
impl Source for Remote<'_> {
    async fn read(
        &self,
        resource: &Resource,
        offset: u64,
        sink: &mut Sink<'_>,
    ) -> cellsync_replica::Result<()> {
        let request = match resource {
            Resource::Pack(digest) => Request {
                path: routes::pack(self.region, *digest),
                skip: offset,
                ..Request::default()
            },
            _ => Request {
                nonce: Some(hex::encode(self.context.host.random::<8>())),
                ..Request::post(routes::fetch(self.region, offset), seal(resource))
            },
        };
        // The replica's own errors must reach it as they are.
        let mut refusal = None;
        let read = self.link.download(request, |bytes| {
            self.context.reserve.admit(bytes.len() as u64)?;
            sink(bytes).map_err(|error| {
                refusal = Some(error);
                Failure::Gone
            })
        });
        match read.await {
            Ok(()) => Ok(()),
            Err(Failure::Gone) => Err(refusal.unwrap_or(cellsync_replica::Error::Gone)),
            // Asking again would get the same answer, and only a poll can name another step.
            Err(failure) if failure.rejects_request() => Err(cellsync_replica::Error::Gone),
            Err(failure) => Err(cellsync_replica::Error::Source(Box::new(failure))),
        }
    }
}
