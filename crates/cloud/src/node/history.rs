//! Logging the start of a history.

use std::sync::Arc;

use cellsync_region::Author;
use cellsync_store::log::Tip;

use super::Cloud;
use crate::Result;
use crate::control::{Control, Edit, Entry, History, TimeFloors};

impl Cloud {
    /// A fresh control state that has a history. A new store has none, nor has one of 0.2.0 or earlier.
    pub async fn require_history(&self) -> Result<Arc<Tip<Control>>> {
        let first = || Entry::of(vec![Edit::History(History::first(&self.context))]);
        let entry = |control: &Control| Ok(control.history().is_none().then(first));
        self.control.update(entry).await
    }

    /// Ends the present history, for a restore that moves every region up to `version`. No floor
    /// of the times falls. Any `other_edits` take effect in the same slot.
    pub async fn begin_history(
        &self,
        author: Author,
        version: u64,
        floors: &TimeFloors,
        merged_version: u64,
        is_drill: bool,
        other_edits: impl Fn(&Control) -> Result<Vec<Edit>>,
    ) -> Result<Control> {
        self.bar_old_nodes().await?;
        self.require_history().await?;
        let edits = |control: &Control| {
            let (mut edits, mut floors) = (other_edits(control)?, floors.clone());
            let mut history = History::new(&self.context.host, version);
            // A drill's witnesses must not close the live cloud.
            if let Some(earlier) = control.history().filter(|_| !is_drill) {
                history.succeed(earlier);
            }
            floors.inherit(control.history());
            floors.apply_to(&mut history);
            history.merged_version = merged_version.max(control.merged_version());
            edits.push(Edit::History(history));
            Ok(edits)
        };
        self.edit(Some(author), edits).await
    }
}
