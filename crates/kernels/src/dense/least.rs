//! The least value in each column of a table that comes a row at a time.

use crate::Isa;
use crate::simd::{Simd, dispatch};

/// For each column, the least value so far and its row.
#[derive(Clone, Debug)]
pub struct Least {
    values: Vec<f32>,
    rows: Vec<u32>,
    offered: u32,
}

impl Least {
    /// Starts with the value that each column must beat.
    pub fn new(limits: Vec<f32>) -> Least {
        Least { rows: vec![u32::MAX; limits.len()], values: limits, offered: 0 }
    }

    /// Takes the next row. NaN beats nothing.
    pub fn offer(&mut self, isa: Isa, row: &[f32]) {
        #[inline(always)]
        fn kernel<S: Simd>(_: S, row: &[f32], number: u32, values: &mut [f32], rows: &mut [u32]) {
            for ((&value, least), row) in row.iter().zip(values).zip(rows) {
                let is_less = value < *least;
                *least = if is_less { value } else { *least };
                *row = if is_less { number } else { *row };
            }
        }
        assert_eq!(row.len(), self.values.len());
        let (number, values, rows) = (self.offered, &mut self.values[..], &mut self.rows[..]);
        dispatch!(isa, kernel(row: &[f32], number: u32, values: &mut [f32], rows: &mut [u32]));
        self.offered += 1;
    }

    /// The first row that had a column's least value, if any beat its limit.
    pub fn row(&self, column: usize) -> Option<usize> {
        Some(self.rows[column]).filter(|&row| row != u32::MAX).map(|row| row as usize)
    }
}
