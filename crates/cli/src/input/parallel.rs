//! Parsing would take longer than all the rest of an import, so it is shared among the cores.

use std::{iter, mem};

use anyhow::Result;
use rayon::prelude::*;

use super::Stream;

const BLOCK_BYTES: usize = 4 << 20;
const BLOCK_ITEMS: usize = 4096;

/// Parses `items` in order, a block at a time on every core, while the next block is read.
pub(super) fn map_ahead<'a, T: Send + 'a, U: Send + 'a>(
    mut items: Stream<'a, T>,
    bytes_of: fn(&T) -> usize,
    parse: impl Fn(T) -> Result<U> + Send + Sync + 'a,
) -> Stream<'a, U> {
    let mut read_block = move || {
        let (mut block, mut bytes) = (Vec::new(), 0);
        while block.len() < BLOCK_ITEMS && bytes < BLOCK_BYTES {
            let Some(item) = items.next() else { break };
            if item.is_err() {
                items = Box::new(iter::empty());
            }
            bytes += item.as_ref().map_or(0, bytes_of);
            block.push(item);
        }
        block
    };
    let mut unparsed = read_block();
    flatten(iter::from_fn(move || {
        let block = mem::take(&mut unparsed).into_par_iter().map(|item| parse(item?));
        let parsed: Vec<_>;
        (unparsed, parsed) = rayon::join(&mut read_block, || block.collect());
        (!parsed.is_empty()).then_some(Ok(parsed))
    }))
}

/// The items of blocks, where either a whole block or one item may have failed.
pub(super) fn flatten<'a, T: Send + 'a>(
    blocks: impl Iterator<Item = Result<Vec<Result<T>>>> + Send + 'a,
) -> Stream<'a, T> {
    Box::new(blocks.flat_map(|block| block.unwrap_or_else(|error| vec![Err(error)])))
}
