//! Finding room for a folder's first journal, as after an upgrade on a full disk.
//!
//! No delete is taken without it, and that of many captures is larger than the reserve. The index of
//! those captures is larger still, and searches can do without it.

use super::Core;
use crate::Result;
use crate::files::bytes_under;

pub fn make_room(core: &Core) -> Result<()> {
    let (context, regions) = (&core.context, core.regions.load_full());
    let needed = context.journal.lock().lacking_bytes(&context.table);
    let room = || context.budget.most_to_spend(&core.replica_reserve());
    // A capture that the log doesn't give is searched only in its index.
    let givers = Vec::from_iter(regions.all.iter().filter(|it| !it.state().adds().has_faults()));
    let size = |name: &str| bytes_under(&*context.host.disk, &context.folder.captures_index(name));
    if needed > 2 * room()? + givers.iter().map(|it| size(&it.name)).sum::<u64>() {
        return Ok(());
    }
    for region in givers.into_iter().filter(|it| size(&it.name) > 0) {
        if needed > room()?.max(context.budget.free_bytes()?) {
            tracing::warn!(
                region = &*region.name,
                "the index of captures makes room for the journal"
            );
            region.give_up_index()?;
            context.view.free_replaced();
        }
    }
    Ok(())
}
