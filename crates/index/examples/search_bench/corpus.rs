//! The vectors that are measured, and their way into an index.

use std::io::Cursor;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytemuck::Pod;
use bytes::Bytes;
use cellsync_codec::kmeans::{self, Centroids};
use cellsync_codec::{Anchors, Budget, Cell, Metric, Record, Space, encode_group_within};
use cellsync_host::Host;
use cellsync_index::Index;
use rayon::prelude::*;

/// A mapped two-dimensional array of four-byte values.
pub struct Matrix {
    values: Bytes,
    pub rows: usize,
    pub columns: usize,
}

impl Matrix {
    pub fn open(path: &Path, dtype: &str) -> Result<Matrix> {
        let file = Host::real().disk.open(path).with_context(|| path.display().to_string())?;
        let bytes = file.map(0..file.size()?)?;
        let mut cursor = Cursor::new(&bytes);
        let header = npyz::NpyHeader::from_reader(&mut cursor)?;
        let plain = header.dtype().descr() == dtype && header.order() == npyz::Order::C;
        ensure!(plain && header.shape().len() == 2, "{} must have rows of {dtype}", path.display());
        let (rows, columns) = (header.shape()[0] as usize, header.shape()[1] as usize);
        Ok(Matrix { values: bytes.slice(cursor.position() as usize..), rows, columns })
    }

    pub fn row<T: Pod>(&self, row: usize) -> &[T] {
        &bytemuck::cast_slice(&self.values)[row * self.columns..][..self.columns]
    }
}

/// Numbered vectors: those of a file, and then any that were made up. A record's id is its number.
pub struct Corpus {
    pub space: Space,
    pub base: Matrix,
    pub made: Vec<Vec<f32>>,
}

impl Corpus {
    pub fn open(folder: &Path, metric: Metric) -> Result<Corpus> {
        let base = Matrix::open(&folder.join("base.npy"), "'<f4'")?;
        Ok(Corpus { space: Space::new(base.columns, metric, 1)?, base, made: Vec::new() })
    }

    pub fn vector(&self, row: usize) -> &[f32] {
        row.checked_sub(self.base.rows).map_or_else(|| self.base.row(row), |made| &self.made[made])
    }

    pub fn project(&self, vector: &[f32]) -> Result<Vec<f32>> {
        let mut point = vec![0.0; self.space.width()];
        self.space.project(vector, &mut point)?;
        Ok(point)
    }

    pub fn points(&self, rows: &[usize]) -> Result<Vec<f32>> {
        let mut points = vec![0.0; rows.len() * self.space.width()];
        let pairs = points.par_chunks_mut(self.space.width()).zip(rows).with_min_len(256);
        pairs.try_for_each(|(point, &row)| self.space.project(self.vector(row), point))?;
        Ok(points)
    }

    /// Sorts `rows` into cells of about a thousand, as a cloud does.
    pub fn cells(&self, rows: &[usize]) -> Result<Vec<(Cell, Vec<usize>)>> {
        let sample: Vec<usize> =
            rows.iter().copied().step_by(rows.len().div_ceil(100_000)).collect();
        let count = rows.len().div_ceil(1000);
        let centroids = Centroids::train(self.space.width(), &self.points(&sample)?, count, 1);
        let mut assigned = Vec::new();
        for piece in rows.chunks(1 << 16) {
            assigned.extend(centroids.assign(&self.points(piece)?));
        }
        let members = kmeans::members(centroids.count(), &assigned).into_iter();
        Ok((0..).zip(members.map(|cell| cell.iter().map(|&at| rows[at]).collect())).collect())
    }

    /// Encodes and commits whole cells, as a first download does, in 40 commits at most. Returns
    /// the time that the index took.
    pub fn load(
        &self,
        index: &mut Index,
        cells: &[(Cell, Vec<usize>)],
        payload: impl Fn(usize) -> String,
    ) -> Result<Duration> {
        let (none, mut next_anchor, mut spent) =
            (Anchors::new(self.space.clone()), 0, Duration::ZERO);
        let added: usize = cells.iter().map(|(_, rows)| rows.len()).sum();
        let budget = Budget::of_region(
            index.snapshot().anchors().space().dim(),
            (index.snapshot().count() + added) as u64,
            0,
        );
        for cells in cells.chunks(cells.len().div_ceil(40).max(8)) {
            let encode = |rows| Ok(encode_group_within(&none, 0, &[], &self.points(rows)?, budget));
            let encoded =
                cells.par_iter().map(|(_, rows)| encode(rows)).collect::<Result<Vec<_>>>()?;
            let started = Instant::now();
            let mut change = index.begin();
            for ((cell, rows), mut encoded) in cells.iter().zip(encoded) {
                encoded.renumber(next_anchor);
                next_anchor += encoded.anchors.len() as u32;
                for (id, anchor) in &encoded.anchors {
                    change.add_anchor(*id, anchor)?;
                }
                for (&row, code) in rows.iter().zip(&encoded.codes) {
                    change.insert(
                        *cell,
                        Record { id: &row.to_string(), payload: &payload(row), code },
                    )?;
                }
            }
            change.commit(&[])?;
            spent += started.elapsed();
        }
        Ok(spent)
    }

    /// For each query, the exact distance of the `k`th nearest of `rows`.
    pub fn kth_distances(
        &self,
        rows: &[usize],
        queries: &[Vec<f32>],
        k: usize,
    ) -> Result<Vec<f32>> {
        let queries =
            queries.iter().map(|query| self.project(query)).collect::<Result<Vec<_>>>()?;
        let mut nearest = vec![vec![f32::INFINITY; k]; queries.len()];
        for piece in rows.chunks(512) {
            let points = self.points(piece)?;
            nearest.par_iter_mut().zip(&queries).for_each(|(nearest, query)| {
                for point in points.chunks(self.space.width()) {
                    let distance = self.space.distance(query, point);
                    if distance < nearest[k - 1] {
                        nearest.insert(nearest.partition_point(|&near| near < distance), distance);
                        nearest.pop();
                    }
                }
            });
        }
        Ok(nearest.iter().map(|nearest| nearest[k - 1]).collect())
    }
}
