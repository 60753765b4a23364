//! A roster: a CSV file of devices to enrol, with their regions.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use cellsync_cloud::api::{Enrolment, check_regions, first_filter_json};
use cellsync_protocol::check_name;
use csv::StringRecord;

use super::csv::DELIMITERS;
use super::totals::is_total;
use super::{Format, Text};

/// A title may stand above the header.
const MOST_ROWS_TO_HEADER: usize = 20;
/// Headings, by their letters alone and in lower case.
const NAME_HEADINGS: [&str; 7] =
    ["name", "device", "devicename", "deviceid", "tablet", "tabletname", "tabletid"];
const REGION_HEADINGS: [&str; 3] = ["region", "regions", "regionname"];

pub struct Roster {
    pub devices: Vec<Enrolment>,
    /// The headings of the columns that were not read.
    pub other_columns: Vec<String>,
}

impl Roster {
    /// Reads and checks every row. Each takes from `defaults` what it doesn't say itself.
    pub fn read(path: &Path, defaults: &Enrolment) -> Result<Roster> {
        ensure!(Format::by_content(path)?.is_none(), "it is not text: save it as CSV");
        let text = Text::open(path)?;
        let header = Header::find(&text)?;
        let (mut devices, mut origins) = (Vec::new(), HashMap::new());
        for row in text.records(header.delimiter)?.skip(header.rows_above + 1) {
            let (origin, row) = row?;
            let device = header.enrolment(&row, defaults).context(origin.clone())?;
            if let Some(earlier) = origins.insert(device.name.clone(), origin.clone()) {
                bail!(
                    "{origin}: {} is on {earlier} too: give each device one row, with all its regions",
                    device.name
                );
            }
            devices.push(device);
        }
        ensure!(!devices.is_empty(), "it has no devices");
        Ok(Roster { devices, other_columns: header.other_columns() })
    }
}

struct Header {
    delimiter: u8,
    rows_above: usize,
    headings: StringRecord,
    name: usize,
    regions: Vec<usize>,
    first: Option<usize>,
}

impl Header {
    /// The first row that heads names and regions, or else the first that heads names.
    fn find(text: &Text) -> Result<Header> {
        let mut candidates = Vec::new();
        for &delimiter in DELIMITERS {
            // A wrong delimiter makes quotes look misplaced, so an error only rules that one out.
            let rows = text.records(delimiter)?.take(MOST_ROWS_TO_HEADER).map_while(Result::ok);
            candidates.extend(rows.enumerate().map(|(above, (_, row))| (delimiter, above, row)));
        }
        candidates.retain(|(.., row)| !columns(row, &NAME_HEADINGS).is_empty());
        let best = candidates
            .into_iter()
            .min_by_key(|(_, above, row)| (columns(row, &REGION_HEADINGS).is_empty(), *above));
        let Some((delimiter, rows_above, headings)) = best else {
            text.lines()?.take(MOST_ROWS_TO_HEADER).try_for_each(|line| line.map(drop))?;
            bail!("it has no column `name`: start it with a line such as name,region");
        };
        let only = |wanted: &[&str]| match columns(&headings, wanted)[..] {
            [a, b, ..] => bail!(
                "the column `{}` could be {:?} or {:?}: rename the other",
                wanted[0],
                &headings[a],
                &headings[b]
            ),
            ref found => Ok(found.first().copied()),
        };
        let (name, first) =
            (only(&NAME_HEADINGS)?.expect("a candidate has one"), only(&["first"])?);
        let mut regions = columns(&headings, &REGION_HEADINGS);
        // A device writes to its first region, which is `region 1` wherever that column stands.
        regions.sort_by_key(|&at| {
            headings[at].trim_matches(|c: char| !c.is_ascii_digit()).parse::<u32>().ok()
        });
        Ok(Header { delimiter, rows_above, headings, name, regions, first })
    }

    fn enrolment(&self, row: &StringRecord, defaults: &Enrolment) -> Result<Enrolment> {
        // Some programs leave out the empty cells at the end of a row.
        let cell = |at: usize| row.get(at).unwrap_or_default().trim();
        let has_heading = |at| self.headings.get(at).is_some_and(|text| !text.trim().is_empty());
        if let Some(at) =
            (self.name..row.len()).find(|&at| !has_heading(at) && !cell(at).is_empty())
        {
            bail!("column {} has no name: put a cell with several regions in quotes", at + 1);
        }
        let name = cell(self.name);
        ensure!(name != self.headings[self.name].trim(), "it repeats the header: remove it");
        ensure!(!is_total(name), "it looks like a total, not a device: remove it");
        check_name(name).context("the device's name")?;

        // A space parts no regions, or `North East` would silently be two.
        let regions = self.regions.iter().flat_map(|&at| cell(at).split([',', ';', '|', '\n']));
        let regions = regions.map(str::trim).filter(|region| !region.is_empty());
        let mut regions = Vec::from_iter(regions.map(String::from));
        if regions.is_empty() {
            regions.clone_from(&defaults.regions);
        }
        match regions.is_empty() {
            true => ensure!(
                defaults.replace,
                "{name} has no region: put one in the column `region`, or give --region"
            ),
            false => check_regions(&regions).map_err(anyhow::Error::msg).context("its regions")?,
        }

        let first = self.first.map(cell).filter(|json| !json.is_empty()).map(serde_json::from_str);
        let first = first.transpose().context("the column `first` must hold a filter, as JSON")?;
        let first = first.or_else(|| defaults.first.clone());
        first_filter_json(first.as_ref()).map_err(anyhow::Error::msg)?;
        Ok(Enrolment { name: name.into(), regions, first, replace: defaults.replace })
    }

    fn other_columns(&self) -> Vec<String> {
        let is_read = |at| at == self.name || self.regions.contains(&at) || Some(at) == self.first;
        let others = self.headings.iter().map(str::trim).enumerate();
        let others = others.filter(|&(at, heading)| !is_read(at) && !heading.is_empty());
        others.map(|(_, heading)| heading.into()).collect()
    }
}

/// The positions of the cells that are one of `headings`, apart from case and punctuation. Only
/// regions are numbered: `tablet-1` is a name.
fn columns(row: &StringRecord, headings: &[&str]) -> Vec<usize> {
    let is_ignored =
        |c: char| !c.is_alphanumeric() || c.is_numeric() && headings == REGION_HEADINGS;
    let letters = |at: usize| row[at].to_lowercase().replace(is_ignored, "");
    (0..row.len()).filter(|&at| headings.contains(&&letters(at)[..])).collect()
}
