//! Links between rows.
mod batch_search;
mod centres;
mod graph;
pub mod lab;
mod page;
mod picks;

use std::sync::Arc;

pub(crate) use self::centres::{Centres, LineQuery};
pub(crate) use self::page::{Head, PAGE_ROWS, Page, Span};
use crate::records::Row;

#[derive(Clone, Debug)]
pub(crate) struct Links {
    pub centres: Centres,
    pub pages: Arc<Vec<Page>>,
    pub end: Row,
}

impl Links {
    #[inline]
    pub fn page(&self, row: Row) -> &Page {
        &self.pages[row as usize / PAGE_ROWS]
    }
}
