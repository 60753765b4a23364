//! Columns of a CSV file that fit a type, but whose author may have meant other values.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use xxhash_rust::xxh3::xxh3_64;

use super::Origin;

const KEEP_AS_TEXT: &str = "give --text-fields to keep the column as text";

/// How a column's numbers use the point.
#[derive(Default)]
pub struct Points {
    /// The first such as `110.000`, whose point may mark thousands.
    first_grouped: Option<(Origin, String)>,
    /// Whether one has a point that can't.
    has_fraction: bool,
    has_whole: bool,
    /// The first such as `12E3`, which may be a code.
    first_lettered: Option<(Origin, String)>,
    /// Whether one has decimals that end in a zero.
    has_padded: bool,
    last_decimals: Option<usize>,
    has_uneven_decimals: bool,
}

impl Points {
    pub(super) fn add(&mut self, number: &str, origin: &Origin) {
        let Some((_, decimals)) = number.split_once('.') else {
            self.has_whole = true;
            if is_lettered(number) {
                self.first_lettered.get_or_insert_with(|| (origin.clone(), number.into()));
            }
            return;
        };
        match is_grouped_by_points(number) {
            true => _ = self.first_grouped.get_or_insert_with(|| (origin.clone(), number.into())),
            false => self.has_fraction = true,
        }
        self.has_padded |= decimals.ends_with('0');
        let last = self.last_decimals.replace(decimals.len());
        self.has_uneven_decimals |= last.is_some_and(|last| last != decimals.len());
    }

    /// Refuses points that may all mark thousands. Spreadsheets write semicolons in the countries
    /// where they do, and no program that writes a fraction as `110.000` writes a bare `400`.
    pub fn check(&self, delimiter: u8) -> Result<()> {
        if let (Some((origin, cell)), None) = (&self.first_lettered, self.last_decimals) {
            bail!(
                "{origin} has {cell}, which may be a number or a code: write the number in full, or \
                 {KEEP_AS_TEXT}"
            );
        }
        let is_likely = delimiter == b';' || self.has_padded && self.has_whole;
        match &self.first_grouped {
            Some((origin, cell)) if is_likely && !self.has_fraction => bail!(
                "{origin} has {cell}, which may be {} or {cell}0: write the numbers in one of those \
                 ways, or {KEEP_AS_TEXT}",
                cell.replace('.', "")
            ),
            _ => Ok(()),
        }
    }

    /// Whether it takes [`Spellings`] to tell that no two cells would become one number.
    pub fn may_merge(&self) -> bool {
        self.has_padded && self.has_uneven_decimals
    }
}

/// Whether a number is like `12E3`, which may be a code.
pub fn is_lettered(number: &str) -> bool {
    number.contains(['e', 'E']) && !number.contains(['+', '-', '.'])
}

/// Whether it is like `110.000` or `1.100.000`.
pub fn is_grouped_by_points(cell: &str) -> bool {
    let is_digits = |group: &str| group.bytes().all(|byte| byte.is_ascii_digit());
    cell.trim_start_matches(['+', '-']).split_once('.').is_some_and(|(first, rest)| {
        (1..=3).contains(&first.len())
            && is_digits(first)
            && !first.starts_with('0')
            && rest.split('.').all(|group| group.len() == 3 && is_digits(group))
    })
}

/// How many zeros each fraction has ended in, by the hash of the rest.
#[derive(Default)]
pub struct Spellings(HashMap<u64, usize>);

impl Spellings {
    /// Refuses `1.10` beside `1.1`, which are one number but two versions.
    pub fn add(&mut self, cell: &str) -> Result<()> {
        let bare = cell.trim_end_matches('0');
        if !bare.contains('.') || bare.contains(['e', 'E']) {
            return Ok(());
        }
        let zeros = cell.len() - bare.len();
        let earlier = *self.0.entry(xxh3_64(bare.as_bytes())).or_insert(zeros);
        ensure!(
            earlier == zeros,
            "{cell} and an earlier {bare}{} would become one number: write them alike, or \
             {KEEP_AS_TEXT}",
            "0".repeat(earlier)
        );
        Ok(())
    }
}
