//! Gathering the uploads that reach a node into objects, which are stored side by side.

use std::sync::Arc;

use bytes::Bytes;
use cellsync_store::Result;
use cellsync_store::context::{Context, stopped};
use futures::future::join_all;
use object_store::PutPayload;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::ObjectName;

/// One node's writer. Its callers hold the memory budget that bounds it.
pub struct Writer {
    context: Arc<Context>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open: Gathered,
    /// Tells the open object from those before it.
    objects_closed: u64,
    last_closed: Option<Instant>,
}

#[derive(Default)]
struct Gathered {
    chunks: Vec<Bytes>,
    bytes: usize,
    waiting: Vec<oneshot::Sender<Result<ObjectName>>>,
}

impl Writer {
    pub fn new(context: Arc<Context>) -> Arc<Writer> {
        Arc::new(Writer { context, state: Mutex::default() })
    }

    /// Stores `chunks` end to end, and returns their object and offset once that is durable.
    pub async fn store(self: &Arc<Self>, chunks: &[Bytes]) -> Result<(ObjectName, u64)> {
        let bytes: usize = chunks.iter().map(Bytes::len).sum();
        let (reply, stored) = oneshot::channel();
        let offset = {
            let mut state = self.state.lock();
            if state.open.bytes + bytes > self.context.tuning.upload_object_bytes {
                self.close(&mut state);
            }
            if state.open.waiting.is_empty() {
                self.close_when_due(&state);
            }
            let open = &mut state.open;
            open.chunks.extend_from_slice(chunks);
            open.waiting.push(reply);
            open.bytes += bytes;
            open.bytes - bytes
        };
        Ok((stored.await.map_err(|_| stopped())??, offset as u64))
    }

    /// Bounds the wait for the object that is about to open. On a quiet node there is none.
    fn close_when_due(self: &Arc<Self>, state: &State) {
        let due = state.last_closed.map(|at| at + self.context.tuning.upload_object_delay);
        let (writer, number) = (self.clone(), state.objects_closed);
        self.context.spawn(async move {
            if let Some(due) = due.filter(|&due| due > Instant::now()) {
                sleep_until(due).await;
            }
            let mut state = writer.state.lock();
            if state.objects_closed == number {
                writer.close(&mut state);
            }
        });
    }

    fn close(&self, state: &mut State) {
        let Gathered { chunks, mut waiting, .. } = std::mem::take(&mut state.open);
        if waiting.is_empty() {
            return;
        }
        state.objects_closed += 1;
        state.last_closed = Some(Instant::now());
        let store = self.context.store.clone();
        let names = [ObjectName::new(&self.context), ObjectName::new(&self.context)];
        self.context.spawn(async move {
            let stored =
                store.put_either(names.map(ObjectName::path), PutPayload::from_iter(chunks));
            let name = tokio::select! {
                biased;
                stored = stored => stored.map(|which| names[which]),
                // Nothing would refer to it, and no budget counts its bytes any more.
                _ = join_all(waiting.iter_mut().map(oneshot::Sender::closed)) => return,
            };
            waiting.into_iter().for_each(|reply| _ = reply.send(name.clone()));
        });
    }
}
