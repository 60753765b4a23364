//! Operators' slips. Each must be refused, and the model then shows that it changed nothing.

use anyhow::{Result, bail, ensure};
use http::StatusCode;
use serde_json::{Value, json};

use super::{Admin, Reply};
use crate::faults::Fault;

const MISSPELT: &str = "East";

impl Admin {
    pub(super) async fn make_mistake(&self, region: &str) -> Result<()> {
        let sim = &self.0.sim;
        let id = sim.pick(self.0.model(region).ids()).cloned().unwrap_or("absent".into());
        let (delete, changes) = (json!({"delete": [id]}), format!("regions/{region}/changes"));
        let enrolment =
            json!({"devices": [{"name": "t0", "regions": [MISSPELT], "replace": true}]});
        let mistakes = [
            ("POST", format!("regions/{MISSPELT}/changes"), delete.clone()),
            ("POST", format!("{changes}?dryrun=true"), delete),
            ("POST", changes.clone(), json!({"deletes": [id]})),
            ("POST", changes, Value::Null),
            ("PUT", "devices/t0".into(), json!({"regions": [MISSPELT]})),
            ("PUT", "devices/t0".into(), json!({"regions": [region, MISSPELT]})),
            ("DELETE", "devices/t0?wipe_it=true".into(), Value::Null),
            ("POST", "devices".into(), enrolment),
            ("DELETE", format!("regions/{MISSPELT}"), Value::Null),
        ];
        let (method, path, body) = sim.pick(mistakes).expect("there are some");
        sim.record(Fault::OperatorMistake);
        match self.call::<Value>(method, &path, body.clone()).await {
            Reply::Done(_) => bail!("a mistake succeeds: {method} {path} {body}"),
            Reply::Refused(..) | Reply::Unknown(_) => Ok(()),
        }
    }

    pub async fn check_no_region_was_made(&self) -> Result<()> {
        let reply = self.call::<Value>("GET", &format!("regions/{MISSPELT}"), Value::Null).await;
        ensure!(matches!(reply, Reply::Refused(StatusCode::NOT_FOUND, _)), "a typo made a region");
        Ok(())
    }
}
