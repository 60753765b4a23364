//! The cloud: one node in this process, with one region, and its back office.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use crate::data::{Vectors, payloads};
use anyhow::{Context, Result, bail};
use cellsync::Options;
use cellsync_cloud::api::{
    Assignment, CaptureMode, Changes, CollectionSettings, Enrolment, Import, Record,
    RegionSettings, Retrained,
};
use cellsync_cloud::{Client, Config, ImportPart, Tls, Tuning};
use cellsync_codec::Metric;
use cellsync_server::{Key, MAX_RECORDS, Vector};
use rayon::prelude::*;
use tempfile::TempDir;
use tokio::runtime::Runtime;

pub const REGION: &str = "region";
/// The vectors in one part of an import, or in one change.
const REQUEST_BYTES: usize = 8 << 20;
const PARTS_AT_ONCE: usize = 8;

/// A record's id is its row's number.
pub struct LocalCloud {
    url: String,
    office: Client,
    runtime: Runtime,
    store: PathBuf,
    _folder: TempDir,
}

impl LocalCloud {
    pub fn start(dim: usize, metric: Metric, tuning: Tuning) -> Result<LocalCloud> {
        LocalCloud::start_on(None, dim, metric, tuning)
    }

    /// With a `store` that outlasts it, or else with a new one.
    pub fn start_on(
        store: Option<&Path>,
        dim: usize,
        metric: Metric,
        tuning: Tuning,
    ) -> Result<LocalCloud> {
        let folder = tempfile::Builder::new().prefix("cellsync-trial-").tempdir()?;
        let store = store.map_or_else(|| folder.path().join("store"), Path::to_owned);
        let admin_key = Key::generate(&cellsync_host::Host::real());
        let config = Config {
            files: None,
            store: store.to_str().context("the folder's name is not text")?.into(),
            instance_credentials: false,
            may_begin_cloud: true,
            listen: "127.0.0.1:0".into(),
            advertise: None,
            cache: folder.path().join("cache"),
            admin_key: admin_key.clone(),
            tls: Tls::Auto,
            tuning,
        };
        let (runtime, (tell, told)) = (Runtime::new()?, std::sync::mpsc::channel());
        let ready = move |url: &str| drop(tell.send(url.to_owned()));
        let node = runtime.spawn(cellsync_cloud::serve(config, ready, std::future::pending()));
        let Ok(url) = told.recv() else { bail!("the node ended: {:?}", runtime.block_on(node)?) };

        let office = Client::new(&url, admin_key, None)?;
        let (dim, captures) = (Some(dim), Some(CaptureMode::Share));
        let collection = CollectionSettings { dim, metric, captures, ..Default::default() };
        runtime.block_on(office.put_collection(&collection))?;
        runtime.block_on(office.put_region(REGION, &RegionSettings::default()))?;
        Ok(LocalCloud { url, office, runtime, store, _folder: folder })
    }

    /// Has each tablet go on searching up to `keep` of its captures, which join no region.
    pub fn hold_captures(&self, keep: u64) -> Result<()> {
        let settings =
            RegionSettings { captures: Some(CaptureMode::Hold), keep_captures: Some(keep) };
        self.runtime.block_on(self.office.put_region(REGION, &settings))?;
        Ok(())
    }

    pub fn store(&self) -> PathBuf {
        self.store.clone()
    }

    /// How many records a region has. It is made if there is none.
    pub fn count(&self, region: &str) -> Result<u64> {
        self.runtime.block_on(self.office.put_region(region, &RegionSettings::default()))?;
        Ok(self.runtime.block_on(self.office.region(region))?.count)
    }

    pub fn import(&self, vectors: &dyn Vectors, rows: &[u64]) -> Result<()> {
        self.import_to(REGION, vectors, rows, |_| String::new())
    }

    pub fn import_with_payloads(
        &self,
        region: &str,
        vectors: &dyn Vectors,
        rows: &[u64],
    ) -> Result<()> {
        self.import_to(region, vectors, rows, payloads::payload)
    }

    /// Writes some records again, with payloads that they have not had before.
    pub fn overwrite(&self, vectors: &dyn Vectors, rows: &[u64]) -> Result<()> {
        let version = self.runtime.block_on(self.office.region(REGION))?.version;
        self.import_to(REGION, vectors, rows, |row| {
            payloads::payload(row).replacen('{', &format!(r#"{{"after":{version},"#), 1)
        })
    }

    fn import_to(
        &self,
        region: &str,
        vectors: &dyn Vectors,
        rows: &[u64],
        payload: impl Fn(u64) -> String + Sync,
    ) -> Result<()> {
        let build = |rows: &[u64]| {
            let mut part = ImportPart::new();
            for &row in rows {
                part.push(&row.to_string(), &payload(row), &vectors.row(row));
            }
            part.finish()
        };
        let (mut parts, part_rows) = (Vec::new(), request_rows(vectors));
        for rows in rows.chunks(PARTS_AT_ONCE * part_rows) {
            let bodies: Vec<_> = rows.par_chunks(part_rows).map(build).collect();
            let staged = bodies.into_iter().map(|body| self.office.stage(region, body));
            parts.extend(self.runtime.block_on(futures::future::try_join_all(staged))?);
        }
        self.runtime.block_on(self.office.import(region, &Import { parts, overwrite: true }))?;
        Ok(())
    }

    pub fn bundle(&self, path: &Path) -> Result<()> {
        let mut file = BufWriter::new(std::fs::File::create(path)?);
        self.runtime.block_on(self.office.bundle(REGION, &mut file))?;
        Ok(file.flush()?)
    }

    pub fn reassign(&self, tablet: &str, region: &str) -> Result<()> {
        let assignment =
            Assignment { regions: vec![region.into()], drop_first: false, first: None };
        Ok(self.runtime.block_on(self.office.reassign(tablet, &assignment))?)
    }

    /// The options of a new tablet, which syncs only when it is told to.
    pub fn enroll(&self, name: &str) -> Result<Options> {
        let tablet = Enrolment {
            name: name.into(),
            regions: vec![REGION.into()],
            replace: true,
            first: None,
        };
        let token = self.runtime.block_on(self.office.enroll(vec![tablet]))?.concat();
        Ok(Options { auto_sync: false, ..Options::synced(&self.url, token) })
    }

    pub fn insert(&self, vectors: &dyn Vectors, rows: &[u64]) -> Result<()> {
        let record = |&row: &u64| Record {
            id: row.to_string(),
            vector: Vector(vectors.row(row)),
            payload: Default::default(),
        };
        rows.chunks(request_rows(vectors))
            .try_for_each(|rows| self.change(&Changes::upserts(rows.iter().map(record).collect())))
    }

    pub fn delete(&self, rows: &[u64]) -> Result<()> {
        rows.chunks(MAX_RECORDS).try_for_each(|rows| {
            let delete = rows.iter().map(u64::to_string).collect();
            self.change(&Changes::deletes(delete))
        })
    }

    fn change(&self, changes: &Changes) -> Result<()> {
        self.runtime.block_on(self.office.change(REGION, changes))?;
        Ok(())
    }

    pub fn retrain(&self) -> Result<()> {
        match self.runtime.block_on(self.office.retrain())? {
            Retrained::Published { .. } => Ok(()),
            other => bail!("a retrain made no new epoch: {other:?}"),
        }
    }
}

fn request_rows(vectors: &dyn Vectors) -> usize {
    (REQUEST_BYTES / size_of::<f32>() / vectors.dim()).min(MAX_RECORDS)
}
