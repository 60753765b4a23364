//! Copies of answered writes that arrive late, as from a proxy or a node that was paused.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;

use super::{Admin, Reply, Sent};
use crate::faults::Fault;

/// A write, and its first answer unless that was a refusal.
#[derive(Clone)]
pub(crate) struct Answered {
    pub sent: Sent,
    pub answer: Option<Bytes>,
}

impl Admin {
    /// Sends an earlier write again. The model hears nothing of it, so any effect shows as a fault.
    pub async fn repeat_late(&self) -> Result<()> {
        let earlier = self.0.sim.pick(self.0.answered.lock().iter()).cloned();
        let Some(Answered { sent, answer }) = earlier else { return Ok(()) };
        self.0.sim.record(Fault::RequestRepeatedLate);
        let Sent { method, path, .. } = &sent;
        match (self.deliver(&sent, true).await, answer) {
            (Reply::Done(again), Some(first)) => {
                ensure!(again == first, "{method} {path} answered {first:?}, and later {again:?}");
            }
            (Reply::Done(_), None) => bail!("{method} {path} was refused, and later took effect"),
            // An enrolment is refused once its token has been replaced.
            (Reply::Refused(_, why), Some(_)) if path != "devices" => {
                bail!("a write took effect, and its repeat was refused: {why}")
            }
            _ => {}
        }
        Ok(())
    }
}
