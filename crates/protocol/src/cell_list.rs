//! The cell of each record, for a device whose own cells are of another epoch.

use cellsync_codec::Cell;
use serde::{Deserialize, Serialize};

use crate::WireError;
use crate::envelope::message;
use crate::floats::entropy_code;

/// The cells of some records, in `Member` order, so that no record has to be named.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellList {
    /// The cells' low bytes and their high bytes, each entropy-coded.
    planes: [serde_bytes::ByteBuf; 2],
}
message!(CellList);

impl CellList {
    /// Takes about 11 bits a record for 2,048 cells.
    pub fn encode(cells: &[Cell]) -> CellList {
        let plane = |byte: usize| Vec::from_iter(cells.iter().map(|it| it.to_le_bytes()[byte]));
        CellList { planes: [0, 1].map(|byte| entropy_code(&plane(byte)).into()) }
    }

    /// The cells, of which there must be `count`.
    pub fn decode(&self, count: usize) -> Result<Vec<Cell>, WireError> {
        let [low, high] = self.planes.each_ref().map(|plane| {
            let bytes = zstd::bulk::decompress(plane, count).ok().filter(|it| it.len() == count);
            bytes.ok_or(WireError::Malformed("its cells are not those of the records"))
        });
        Ok(low?.into_iter().zip(high?).map(|bytes| Cell::from_le_bytes(bytes.into())).collect())
    }
}
