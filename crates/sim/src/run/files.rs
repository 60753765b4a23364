//! Files under faults: none that was saved is lost, none is wrong, and none reaches a stranger.

mod order;
mod races;

use anyhow::{Context, Result, bail, ensure};
use cellsync::FileName;
use futures::future::try_join_all;
use http::StatusCode;
use parking_lot::Mutex;
use races::Racers;

use super::Run;
use crate::admin::{Admin, Reply};
use crate::model::{FileModel, Mode};
use crate::world::REGIONS;

/// Enough for three pieces.
const MOST_OFFICE_BYTES: u64 = 700_000;

impl Run {
    pub async fn exchange_files(&mut self) -> Result<()> {
        for (region, mode) in REGIONS.into_iter().zip([Mode::Holds, Mode::Shares, Mode::Holds]) {
            self.world.model(region).mode = mode;
        }
        self.set_up().await.context("setting up")?;
        let (model, mut racers) =
            (&Mutex::default(), Racers::new(&self.admin, &self.cluster).await?);
        tokio::try_join!(
            biased;
            self.world.fault_period(20_000..60_000),
            self.cluster.inject_faults(),
            work_in_office(&self.admin, model),
            racers.race(),
            try_join_all(self.tablets.iter_mut().map(|tablet| tablet.work_with_files(model))),
        )?;
        self.heal().await?;
        racers.check().await?;
        for tablet in &mut self.tablets {
            tablet.send_all_files().await?;
        }
        let (files, mut shared) = (model.lock().files.clone(), Vec::new());
        for (name, file) in files.into_iter().filter(|(_, file)| file.is_saved) {
            let stored = self.admin.file(file.region, name).await.required();
            ensure!(stored.context("a saved file is lost")? == file.bytes, "{name} has changed");
            if file.may_be_shared || self.world.sim.chance(0.5) {
                ensure!(share(&self.admin, model, name).await?, "{name} can't be shared");
                shared.push(name);
            }
        }
        for tablet in &mut self.tablets {
            tablet.fetch_wanted_files(model, &shared).await?;
        }
        self.admin.verify().await
    }
}

async fn work_in_office(admin: &Admin, model: &Mutex<FileModel>) -> Result<()> {
    let (world, sim) = (&admin.0, &admin.0.sim);
    while !world.have_faults_ended() {
        sim.sleep_ms(0..2000).await;
        let any_name = sim.pick(model.lock().files.keys().copied());
        match (sim.range(0..4), any_name) {
            (0, _) | (_, None) => {
                let region = world.any_region();
                let (name, bytes) = model.lock().invent(sim, MOST_OFFICE_BYTES, region, None, true);
                let stored = admin.put_file(region, &bytes).await.or_none()?;
                model.lock().file(name).is_saved = stored.is_some();
            }
            (1, Some(name)) => drop(share(admin, model, name).await?),
            (2, _) => admin.change(world.any_region()).await?,
            (_, Some(name)) => {
                let file = model.lock().file(name).clone();
                match admin.file(file.region, name).await {
                    Reply::Done(bytes) => ensure!(bytes == file.bytes, "{name} has changed"),
                    Reply::Refused(StatusCode::NOT_FOUND, _)
                        if file.is_saved && file.maker.is_none() =>
                    {
                        bail!("the office's file {name} is lost");
                    }
                    Reply::Refused(StatusCode::NOT_FOUND, _) => {}
                    other => drop(other.or_none()?),
                }
            }
        }
    }
    Ok(())
}

/// Says whether the file is known to be shared now.
async fn share(admin: &Admin, model: &Mutex<FileModel>, name: FileName) -> Result<bool> {
    model.lock().file(name).may_be_shared = true;
    let region = model.lock().file(name).region;
    Ok(admin.share_file(region, name).await.or_none()?.is_some_and(|it| it.shared == [name]))
}
