//! Finds the row of totals that spreadsheets and data frames add to a table. It is no record.

use anyhow::{Result, ensure};

use super::Row;

const TOTALS: [&str; 4] = ["total", "totals", "grand total", "subtotal"];
/// Other labels of such a row, which are likelier to be a record's.
const SUMMARIES: [&str; 6] = ["sum", "all", "mean", "average", "avg", "overall"];
/// How far a labelled row may be from the true figures, as a sheet rounds what it shows.
const ROUNDED: f64 = 0.02;
const EXACT: f64 = 1e-4;
/// In a smaller table, or one of whole numbers, a row may be the sum of the others by chance.
const TELLING_VALUES: usize = 32;

/// What a table's rows have been so far.
#[derive(Default)]
pub struct Totals {
    rows: usize,
    sums: Vec<f64>,
    has_fractions: bool,
    /// Whether a row was far from the mean of those before. If none is, any row is the mean.
    is_varied: bool,
    /// The first row's vector, if that row has the label of a total.
    labelled_first: Option<Vec<f32>>,
    /// Whether the latest row is a total, unless another follows.
    ends_in_total: bool,
}

impl Totals {
    pub fn add(&mut self, row: &Row) -> Result<()> {
        let has_label = has_label(row);
        let is_near = |divisor, tolerance| self.is_near(&row.vector, divisor, tolerance);
        let is_labelled_sum = has_label && self.rows > 1 && is_near(1, ROUNDED);
        ensure!(!is_labelled_sum, "it is the total of the rows above it, not a record: remove it");
        let is_telling = self.is_telling();
        let is_mean = |tolerance| is_telling && self.is_varied && is_near(self.rows, tolerance);
        let is_labelled_mean = has_label && is_mean(ROUNDED);
        ensure!(
            !(is_labelled_mean && is_one_of(&row.id, &SUMMARIES)),
            "it is the mean of the rows above it, not a record: remove it"
        );
        let is_exact = is_telling && is_near(1, EXACT) || is_mean(EXACT);
        self.is_varied = self.is_varied || self.rows > 0 && !is_near(self.rows, ROUNDED);
        self.ends_in_total = is_total(&row.id) || is_exact || is_labelled_mean;

        if self.rows == 0 {
            self.sums = vec![0.0; row.vector.len()];
            self.labelled_first = has_label.then(|| row.vector.clone());
        }
        self.sums.iter_mut().zip(&row.vector).for_each(|(sum, &value)| *sum += f64::from(value));
        self.has_fractions = self.has_fractions || row.vector.iter().any(|x| x.fract() != 0.0);
        self.rows += 1;
        Ok(())
    }

    pub fn check_end(&self) -> Result<()> {
        let advice = "remove it, or move it to the middle if it is a record";
        ensure!(
            !self.ends_in_total,
            "its last row, {}, looks like a total or a mean: {advice}",
            self.rows - 1
        );
        // The sums have the first row in them too.
        let is_total = |first: &Vec<f32>| {
            self.rows > 2 && self.is_near(first, 2, ROUNDED)
                || self.is_telling() && self.is_varied && self.is_near(first, self.rows, ROUNDED)
        };
        let starts_in_total = self.labelled_first.as_ref().is_some_and(is_total);
        ensure!(!starts_in_total, "its first row looks like a total or a mean: {advice}");
        Ok(())
    }

    fn is_telling(&self) -> bool {
        self.has_fractions && self.rows > 1 && self.rows * self.sums.len() >= TELLING_VALUES
    }

    /// Whether `vector` is the sums over `divisor`, to within a share of their length.
    fn is_near(&self, vector: &[f32], divisor: usize, tolerance: f64) -> bool {
        let (mut error, mut length) = (0.0, 0.0);
        for (sum, &value) in self.sums.iter().zip(vector) {
            error += (sum - f64::from(value) * divisor as f64).powi(2);
            length += sum.powi(2);
        }
        error < tolerance.powi(2) * length
    }
}

pub fn is_total(label: &str) -> bool {
    is_one_of(label, &TOTALS)
}

fn has_label(row: &Row) -> bool {
    let is_label = |text: &str| is_total(text) || is_one_of(text, &SUMMARIES);
    // Between two quotes is a string, which is a field's name if a colon follows.
    let pieces = || row.payload.split('"');
    let mut strings = pieces().skip(1).zip(pieces().skip(2)).step_by(2);
    is_label(&row.id) || strings.any(|(text, after)| !after.starts_with(':') && is_label(text))
}

fn is_one_of(text: &str, words: &[&str]) -> bool {
    words.iter().any(|word| word.eq_ignore_ascii_case(text.trim_end_matches(':')))
}
