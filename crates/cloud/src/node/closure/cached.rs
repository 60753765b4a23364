//! Keeping a node's sightings in its cache, so that it finds out after a restart too.

use std::io;
use std::path::PathBuf;

use cellsync_host::{Disk, files};
use cellsync_store::context::Sighting;
use cellsync_store::stored;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::node::Cloud;

const FILE: &str = "sightings";

#[derive(Serialize, Deserialize)]
struct Cached {
    /// They say nothing of another store that is served with the same cache.
    identity: [u8; 16],
    sightings: Vec<Sighting>,
}

impl Cloud {
    /// Has the store checked against what the node's last run saw. A cache may always be lost.
    pub fn load_sightings(&self) {
        let bytes = files::read(&*self.context.host.disk, &self.cache.join(FILE)).ok().flatten();
        let cached = bytes.and_then(|bytes| stored::open::<Cached>(&FILE.into(), &bytes).ok());
        if let Some((Cached { identity, sightings }, _)) = cached
            && self.context.store.identity() == Some(identity)
        {
            sightings.into_iter().for_each(|sighting| self.context.sightings.doubt(sighting));
        }
    }

    /// Saves the last slot that this node has seen of each log, and what is still in doubt.
    pub async fn save_sightings(&self) -> Result<()> {
        let Some(identity) = self.context.store.identity() else { return Ok(()) };
        let mut sightings = Vec::from_iter(self.control.last_sighting());
        sightings.extend(self.open_regions().iter().filter_map(|it| it.log().last_sighting()));
        sightings.extend(self.context.sightings.doubted());
        if *self.closure.cached.lock() == sightings {
            return Ok(());
        }
        let bytes = stored::seal_tagged(&Cached { identity, sightings: sightings.clone() });
        let (disk, path) = (self.context.host.disk.clone(), self.cache.join(FILE));
        self.context.host.offload(move || replace(&*disk, path, &bytes)).await?;
        *self.closure.cached.lock() = sightings;
        Ok(())
    }
}

fn replace(disk: &dyn Disk, path: PathBuf, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("draft");
    files::remove(disk, &draft)?;
    let file = disk.create(&draft)?;
    file.write_at(0, bytes)?;
    file.sync()?;
    disk.rename(&draft, &path)
}
