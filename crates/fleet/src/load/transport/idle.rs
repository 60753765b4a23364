//! A light client's connections between requests.

use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::task::AbortHandle;

use super::http1::Io;
use crate::load::radio::Sent;

pub struct Connection {
    /// Its place among the destinations.
    pub endpoint: usize,
    pub io: Box<dyn Io>,
    pub sent: Arc<Mutex<Sent>>,
}

#[derive(Default)]
pub struct Pool(Mutex<Vec<Idle>>);

/// A task closes it as soon as its node does, or the link is cut.
struct Idle {
    connection: Arc<Mutex<Option<Connection>>>,
    watcher: AbortHandle,
}

impl Pool {
    pub fn put(&self, connection: Connection) {
        let connection = Arc::new(Mutex::new(Some(connection)));
        let watched = connection.clone();
        let watcher = tokio::spawn(std::future::poll_fn(move |context| {
            let (mut connection, mut byte) = (watched.lock(), [MaybeUninit::uninit()]);
            if let Some(Connection { io, .. }) = &mut *connection {
                _ = ready!(Pin::new(io).poll_read(context, &mut ReadBuf::uninit(&mut byte)));
            }
            *connection = None;
            Poll::Ready(())
        }));
        self.0.lock().push(Idle { connection, watcher: watcher.abort_handle() });
    }

    /// The newest that leads to this endpoint.
    pub fn take(&self, endpoint: usize) -> Option<Connection> {
        let mut all = self.0.lock();
        let take = |idle: &Idle| idle.connection.lock().take_if(|it| it.endpoint == endpoint);
        let taken = all.iter().rev().find_map(take);
        all.retain(|idle| idle.connection.lock().is_some());
        taken
    }
}

impl Drop for Idle {
    fn drop(&mut self) {
        self.watcher.abort();
    }
}
