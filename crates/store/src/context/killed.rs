//! Ending all of a node's work at once.
//!
//! Every step of every request and task asks whether the node is killed. A token would take two locks
//! for that, which all threads share, so only a future's first step goes to the token.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Waker};

use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

#[derive(Debug, Default)]
pub(super) struct KillSwitch {
    is_thrown: Arc<AtomicBool>,
    token: CancellationToken,
}

pin_project_lite::pin_project! {
    pub(super) struct UntilKilled<F> {
        #[pin]
        work: F,
        is_thrown: Arc<AtomicBool>,
        #[pin]
        thrown: WaitForCancellationFutureOwned,
        // The one that `thrown` will wake.
        waker: Option<Waker>,
    }
}

impl KillSwitch {
    pub fn throw(&self) {
        self.is_thrown.store(true, SeqCst);
        self.token.cancel();
    }

    pub fn guard<F>(&self, work: F) -> UntilKilled<F> {
        let thrown = self.token.clone().cancelled_owned();
        UntilKilled { work, is_thrown: self.is_thrown.clone(), thrown, waker: None }
    }
}

impl<F: Future> Future for UntilKilled<F> {
    type Output = Option<F::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        if !this.waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
            *this.waker = Some(context.waker().clone());
            _ = this.thrown.poll(context);
        }
        match this.is_thrown.load(SeqCst) {
            true => Poll::Ready(None),
            false => this.work.poll(context).map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn work_that_has_moved_to_another_task_is_ended_too_and_none_begins_later() {
        let switch = KillSwitch::default();
        let mut work = Box::pin(switch.guard(std::future::pending::<()>()));
        assert_eq!((&mut work).now_or_never(), None);
        let task = tokio::spawn(work);
        tokio::task::yield_now().await;
        switch.throw();
        assert_eq!(task.await.unwrap(), None);
        assert_eq!(switch.guard(async {}).await, None);
    }
}
