//! Files whose meaning shows only beside the ids that the cloud has.

use std::collections::HashSet;

use anyhow::{Result, bail};
use cellsync_cloud::Client;
use cellsync_cloud::api::{CaptureMode, CollectionSettings, IdReport, IdState, Lookup};
use cellsync_protocol::split_capture_id;
use serde_json::Value;
use tokio::task::block_in_place;

use crate::connect::ask;
use crate::input::{Input, Row};

/// An answer has the vector of each id that is found, and must cross a slow link too.
const LOOKUP_IDS: usize = 250;

/// Refuses what may be a tablet's export from release 0.4.0 or earlier, which has the fields of a
/// region's, if it would get round a review.
pub async fn check_reviewed(
    cloud: &Client,
    region: &str,
    input: &Input,
    collection: &CollectionSettings,
) -> Result<()> {
    let first = block_in_place(|| input.rows()?.next().transpose())?;
    if first.is_none_or(|row| split_capture_id(&row.id).is_none()) {
        return Ok(());
    }
    let status = ask(cloud.status()).await?;
    let existing = status.regions.iter().find(|it| it.name == region);
    if existing.map(|it| it.captures).or(collection.captures) != Some(CaptureMode::Hold) {
        return Ok(());
    }
    let tablets: HashSet<_> = status.devices.iter().map(|it| &it.name[..]).collect();
    let is_of_tablet = |id: &str| split_capture_id(id).is_some_and(|it| tablets.contains(it.0));
    let other = block_in_place(|| {
        input.rows()?.find(|row| !row.as_ref().is_ok_and(|row| is_of_tablet(&row.id))).transpose()
    })?;
    if other.is_some() {
        return Ok(());
    }
    let is_unreviewed = |row: &Row, found: Option<&IdReport>| match found {
        // With other content it is the office's correction, which needs --overwrite.
        Some(held) if held.state == IdState::Held => has_content_of(row, held),
        found => !is_record(found),
    };
    match find(cloud, region, input, "", is_unreviewed).await? {
        Some(id) => bail!(
            "all its ids are tablets', and {id:?} is no record of {region}, which holds captures \
             for review. The rows may be captures that were deleted or never reviewed, and an \
             import would give them to every tablet of the region. `promote` shares held captures. \
             To import every row of this file, give --share-captures"
        ),
        None => Ok(()),
    }
}

/// Refuses to add a record again that release 0.4.0 or earlier imported under another id.
pub async fn check_spelling_of_times(cloud: &Client, region: &str, input: &Input) -> Result<()> {
    if !input.has_zoneless_times_for_ids() {
        return Ok(());
    }
    match find(cloud, region, input, "Z", |_, found| is_record(found)).await? {
        Some(id) => bail!(
            "its ids are times with no zone, and {region} has one of them as {id:?}, which is how \
             releases up to 0.4.0 spelt it. To name those records, save the times in UTC, as with \
             tz_localize(\"UTC\"). To add others beside them, save the ids as text"
        ),
        None => Ok(()),
    }
}

/// An upload may have rounded the vector, so only the directions are compared.
fn has_content_of(row: &Row, held: &IdReport) -> bool {
    const LEAST_COSINE: f64 = 0.99999;
    let json = |text: &str| serde_json::from_str::<Value>(text).unwrap_or_default();
    let dot = |one: &[f32], other: &[f32]| -> f64 {
        one.iter().zip(other).map(|(&a, &b)| f64::from(a) * f64::from(b)).sum()
    };
    let is_alike = |one: &[f32], other: &[f32]| {
        dot(one, other) >= LEAST_COSINE * (dot(one, one) * dot(other, other)).sqrt()
    };
    json(&row.payload) == json(&held.payload.0)
        && held.vector.as_ref().is_none_or(|vector| is_alike(&row.vector, &vector.0))
}

fn is_record(found: Option<&IdReport>) -> bool {
    found.is_some_and(|report| report.state == IdState::Record)
}

/// Looks up each row's id with a `suffix` added, and returns the first that `is_sought`. There is no
/// report if there is no region.
async fn find(
    cloud: &Client,
    region: &str,
    input: &Input,
    suffix: &str,
    is_sought: impl Fn(&Row, Option<&IdReport>) -> bool,
) -> Result<Option<String>> {
    let (mut all, id_of) = (input.rows()?, |row: &Row| format!("{}{suffix}", row.id));
    loop {
        let rows: Vec<_> = block_in_place(|| all.by_ref().take(LOOKUP_IDS).collect::<Result<_>>())?;
        if rows.is_empty() {
            return Ok(None);
        }
        let asked = Lookup { ids: rows.iter().map(id_of).collect(), writes: false };
        let reports = match ask(cloud.lookup(region, &asked)).await {
            Err(error) if error.status().is_some_and(|it| it == 404) && !error.is_foreign() => {
                vec![]
            }
            answer => answer?.ids,
        };
        let sought = rows.iter().enumerate().find(|&(at, row)| is_sought(row, reports.get(at)));
        if let Some((_, row)) = sought {
            return Ok(Some(id_of(row)));
        }
    }
}
