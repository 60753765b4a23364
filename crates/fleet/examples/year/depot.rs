//! The cloud: one node in this process, and its back office.

use std::path::Path;

use anyhow::{Context, Result, bail};
use cellsync_cloud::api::{
    CaptureMode, Changes, CollectionSettings, Enrolment, Import, Record, RegionSettings, Retrained,
};
use cellsync_cloud::{Client, Config, ImportPart, Tls, Tuning};
use cellsync_fleet::data::Vectors;
use cellsync_server::{Key, Vector};
use rayon::prelude::*;
use tokio::runtime::Runtime;

use crate::seasons::{DIM, Seasons};
use crate::{Plan, store_in};

const REGION: &str = "year";
const PART_ROWS: usize = 5_000;

pub struct Depot {
    pub url: String,
    office: Client,
    runtime: Runtime,
}

impl Depot {
    pub fn start(plan: &Plan, folder: &Path) -> Result<Depot> {
        let mut tuning = Tuning::default();
        let publish = &mut tuning.publish;
        for span in [&mut tuning.retention, &mut publish.pack_retention, &mut publish.erase_every] {
            *span = plan.shorten(*span);
        }
        // An import must still fit into the time for which its parts are kept.
        publish.version_retention = plan.shorten(7 * publish.version_retention);
        tuning.collect_interval = plan.shorten(8 * tuning.collect_interval);

        let admin_key: Key =
            format!("{:016x}{:016x}", getrandom::u64()?, getrandom::u64()?).parse()?;
        let config = Config {
            store: store_in(folder).to_str().context("the folder's name is not text")?.into(),
            instance_credentials: false,
            listen: "127.0.0.1:0".into(),
            advertise: None,
            cache: folder.join("cache"),
            admin_key: admin_key.clone(),
            tls: Tls::Auto,
            tuning,
        };
        let (runtime, (tell, told)) = (Runtime::new()?, std::sync::mpsc::channel());
        let ready = move |url: &str| drop(tell.send(url.to_owned()));
        let node = runtime.spawn(cellsync_cloud::serve(config, ready, std::future::pending()));
        let Ok(url) = told.recv() else { bail!("the node ended: {:?}", runtime.block_on(node)?) };

        let office = Client::new(&url, admin_key, None)?;
        let collection = CollectionSettings { dim: Some(DIM), ..Default::default() };
        runtime.block_on(office.put_collection(&collection))?;
        let settings = RegionSettings {
            captures: Some(CaptureMode::Hold),
            keep_captures: Some(plan.keep_captures),
        };
        runtime.block_on(office.put_region(REGION, &settings))?;
        Ok(Depot { url, office, runtime })
    }

    pub fn import(&self, seasons: &Seasons, rows: &[u64]) -> Result<()> {
        let build = |rows: &[u64]| {
            let mut part = ImportPart::new();
            rows.iter().for_each(|&row| part.push(&row.to_string(), "", &seasons.row(row)));
            part.finish()
        };
        let mut parts = Vec::new();
        for rows in rows.chunks(8 * PART_ROWS) {
            let bodies: Vec<_> = rows.par_chunks(PART_ROWS).map(build).collect();
            let staged = bodies.into_iter().map(|body| self.office.stage(REGION, body));
            parts.extend(self.runtime.block_on(futures::future::try_join_all(staged))?);
        }
        self.runtime.block_on(self.office.import(REGION, &Import { parts, overwrite: false }))?;
        Ok(())
    }

    pub fn enroll(&self) -> Result<String> {
        let tablet =
            Enrolment { name: "tablet".into(), regions: vec![REGION.into()], replace: false };
        Ok(self.runtime.block_on(self.office.enroll(vec![tablet]))?.concat())
    }

    pub fn change(&self, seasons: &Seasons, fresh: &[u64], old: &[u64]) -> Result<()> {
        let record = |&row: &u64| Record {
            id: row.to_string(),
            vector: Vector(seasons.row(row)),
            payload: Default::default(),
        };
        for (fresh, old) in fresh.chunks(1000).zip(old.chunks(1000)) {
            let (upsert, delete) =
                (fresh.iter().map(record).collect(), old.iter().map(u64::to_string).collect());
            self.runtime.block_on(self.office.change(REGION, &Changes { upsert, delete }))?;
        }
        Ok(())
    }

    pub fn retrain(&self) -> Result<()> {
        match self.runtime.block_on(self.office.retrain())? {
            Retrained::Published { .. } => Ok(()),
            other => bail!("a retrain made no new epoch: {other:?}"),
        }
    }
}
