//! What a piece of text with no stated type means: a CSV cell, a line of ids, a folder's name.

use anyhow::{Context, Result, bail, ensure};
use cellsync_index::RawJson;
use cellsync_server::Vector;
use half::f16;
use serde::de::IgnoredAny;
use serde_json::Value;

use super::Origin;
use super::fields::LEAVE_OUT;
use super::two_readings::{Points, is_grouped_by_points};

/// How R, pandas, databases and spreadsheets write a number that JSON doesn't have.
const MISSING: [&str; 9] = ["na", "nan", "n/a", "#n/a", "null", "none", "\\n", "inf", "-inf"];
/// Each costs another parse of its line.
const MOST_NON_FINITE: usize = 1024;
/// A plus and more than this may be a telephone number, also with a point in it.
const MOST_SIGNED_BYTES: usize = 7;

/// The type of a column: the narrowest that fits all of its cells. One type for each cell would
/// make the asset `123` a number and `123A` text, and no filter would find both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CellType {
    /// No cell has had a value yet.
    #[default]
    Missing,
    Number,
    /// Such as `+49` or `+1.2125550100`: numbers if the column has others, and else text.
    Signed,
    Boolean,
    /// Lists or objects.
    Json,
    Text,
}

impl CellType {
    /// The narrowest type that fits `cell` too.
    pub fn widened(self, cell: &str) -> CellType {
        self.with(CellType::of(cell.trim()))
    }

    fn with(self, other: CellType) -> CellType {
        match (self, other) {
            (known, CellType::Missing) | (CellType::Missing, known) => known,
            (one, other) if one == other => one,
            (CellType::Number, CellType::Signed) | (CellType::Signed, CellType::Number) => {
                CellType::Number
            }
            _ => CellType::Text,
        }
    }

    fn of(cell: &str) -> CellType {
        let is_any = |words: &[&str]| words.iter().any(|word| word.eq_ignore_ascii_case(cell));
        match cell.as_bytes() {
            [] => CellType::Missing,
            // JSON has no leading zeros, so the postcode 01234 stays text.
            [b'0'..=b'9' | b'-', ..] if is_json(cell) => CellType::Number,
            [b'0'..=b'9' | b'-' | b'.', ..] if cell.contains('.') && respelled(cell).is_some() => {
                CellType::Number
            }
            [b'+', rest @ ..] if respelled(cell).is_some() => {
                match (cell.contains('.'), rest.len() <= MOST_SIGNED_BYTES) {
                    (true, true) => CellType::Number,
                    (false, false) => CellType::Text,
                    _ => CellType::Signed,
                }
            }
            [b'[' | b'{', ..] if is_json(&with_nulls(cell)) => CellType::Json,
            _ if is_any(&["true", "false"]) => CellType::Boolean,
            _ if is_any(&MISSING) => CellType::Missing,
            _ => CellType::Text,
        }
    }

    /// A cell of a column of this type.
    pub fn json(self, cell: &str) -> Result<RawJson<'static>> {
        let value = cell.trim();
        Ok(match self {
            _ if value.is_empty() => RawJson::NULL,
            // A column of nothing else is likelier to mean the word than Python's None.
            CellType::Missing if value.eq_ignore_ascii_case("none") => RawJson::of(value)?,
            CellType::Missing => RawJson::NULL,
            CellType::Text | CellType::Signed => RawJson::of(value)?,
            _ if CellType::of(value) == CellType::Missing => RawJson::NULL,
            CellType::Boolean => RawJson::of(&value.eq_ignore_ascii_case("true"))?,
            CellType::Number | CellType::Json => {
                let as_number = || RawJson::parse(&respelled(value)?).ok();
                let json = parse_json(value).ok().or_else(as_number);
                json.with_context(|| format!("{value:.40} is not JSON: {LEAVE_OUT}"))?
            }
        })
    }
}

/// What a column's cells have been.
#[derive(Default)]
pub(super) struct Tally {
    kind: CellType,
    /// Those that are numbers, or would be in some country.
    numeric: u64,
    others: u64,
    /// Those of the others that are JSON, and the first cell that isn't.
    nested: u64,
    first_flat: Option<(Origin, String)>,
    /// Whether one is digits with a leading zero, which makes them all codes.
    has_codes: bool,
    first_text: Option<(Origin, String)>,
    first_text_in_brackets: Option<String>,
    points: Points,
}

impl Tally {
    pub fn add(&mut self, cell: &str, origin: &Origin) {
        let (cell, kind) = (cell.trim(), CellType::of(cell.trim()));
        self.kind = self.kind.with(kind);
        if matches!(kind, CellType::Number | CellType::Signed) {
            self.points.add(cell, origin);
        }
        match kind {
            CellType::Missing => {}
            CellType::Json => self.nested += 1,
            _ => _ = self.first_flat.get_or_insert_with(|| (origin.clone(), cell.to_owned())),
        }
        match kind {
            CellType::Missing => {}
            CellType::Number => self.numeric += 1,
            CellType::Signed => self.others += 1,
            _ => {
                let is_separator = |c: char| c == ',' || c == '\u{a0}' || c == '\u{202f}';
                let is_grouped = cell.contains(is_separator)
                    && cell.replace(is_separator, "").replace('.', "").parse::<i128>().is_ok();
                // With a third point, it may be an IP address.
                let is_millions = cell.matches('.').count() == 2 && is_grouped_by_points(cell);
                let is_grouped = is_grouped || is_millions;
                let is_wide = cell.chars().all(|c| c.is_numeric() && !c.is_ascii() || c == '．');
                *(if is_grouped || is_wide { &mut self.numeric } else { &mut self.others }) += 1;
                self.has_codes |= cell.bytes().all(|byte| byte.is_ascii_digit());
                self.first_text.get_or_insert_with(|| (origin.clone(), cell.to_owned()));
                if kind == CellType::Text
                    && cell.starts_with(['[', '{'])
                    && cell.ends_with([']', '}'])
                {
                    self.first_text_in_brackets.get_or_insert_with(|| cell.to_owned());
                }
            }
        }
    }

    pub fn kind(&self) -> CellType {
        self.kind
    }

    /// The first cell that is text, though it is in brackets as a list would be.
    pub fn first_text_in_brackets(&self) -> Option<&str> {
        self.first_text_in_brackets.as_deref()
    }

    /// Whether cells that differ may be the same number.
    pub fn may_merge(&self) -> bool {
        self.kind == CellType::Number && self.points.may_merge()
    }

    /// A few bad cells must not turn a column of numbers or lists into text, which no filter would match.
    pub fn check(&self, delimiter: u8) -> Result<()> {
        if let Some((origin, cell)) = &self.first_flat
            && 2 * self.nested > self.numeric + self.others
        {
            bail!(
                "it is mostly lists or objects, but {origin} has {cell:.40?}: write that as JSON, \
                 give --list-fields if Python wrote it, or --text-fields to keep the column as text"
            );
        }
        match &self.first_text {
            Some((origin, cell)) if self.numeric > self.others && !self.has_codes => bail!(
                "it is mostly numbers, but {origin} has {cell:.40?}: write that as a plain number \
                 with a decimal point, or give --text-fields to keep the column as text"
            ),
            _ if self.kind == CellType::Number => self.points.check(delimiter),
            _ => Ok(()),
        }
    }
}

fn is_json(text: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(text).is_ok()
}

/// Python writes a missing number as `NaN`, which is not JSON. It becomes null, as in Parquet.
pub fn with_nulls(line: &str) -> String {
    let mut line = line.to_owned();
    for _ in 0..MOST_NON_FINITE {
        let Err(error) = serde_json::from_str::<IgnoredAny>(&line) else { break };
        let at = error.column().saturating_sub(1);
        let is_there = |word: &&str| line.get(at..).is_some_and(|rest| rest.starts_with(word));
        let Some(word) = ["NaN", "Infinity"].into_iter().find(is_there) else { break };
        let start = line[..at].trim_end_matches('-').len();
        line.replace_range(start..at + word.len(), "null");
    }
    line
}

/// JSON as a program may have saved it in a cell.
pub fn parse_json(text: &str) -> Result<RawJson<'static>> {
    Ok(RawJson::parse(text)
        .or_else(|error| RawJson::parse(&with_nulls(text)).map_err(|_| error))?)
}

/// JSON's spelling of a number such as `.25`, `3.` or `+3.5`, which statistics packages write.
fn respelled(cell: &str) -> Option<String> {
    let unsigned = cell.strip_prefix(['+', '-']).unwrap_or(cell);
    let (mantissa, exponent) =
        unsigned.split_at(unsigned.find(['e', 'E']).unwrap_or(unsigned.len()));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let sign = if cell.starts_with('-') { "-" } else { "" };
    let zero = if whole.is_empty() { "0" } else { "" };
    let point = if fraction.is_empty() { "" } else { "." };
    let number = format!("{sign}{zero}{whole}{point}{fraction}{exponent}");
    (cell.parse::<f64>().is_ok() && is_json(&number)).then_some(number)
}

/// A cell of a column that `--list-fields` names.
pub fn list_json(cell: &str) -> Result<RawJson<'static>> {
    let cell = cell.trim();
    match CellType::of(cell) {
        CellType::Missing => Ok(RawJson::NULL),
        CellType::Json => parse_json(cell),
        _ => from_python(cell).filter(|_| has_brackets(cell)).with_context(|| {
            format!(
                "{cell:.40?} is neither JSON nor Python's list or dict of plain strings and \
                 numbers: write it with json.dumps or to_json"
            )
        }),
    }
}

/// pandas writes a list or a dict as Python prints it, and an array as NumPy does, with only spaces
/// between its items, such as `[1.  2.5]` or `['a' 'b']`. Strings with escapes are not read.
fn from_python(text: &str) -> Option<RawJson<'static>> {
    const MARKS: [char; 6] = ['[', ']', '{', '}', ',', ':'];
    let (mut tokens, mut rest) = (Vec::new(), text);
    while let Some(first) = rest.chars().next() {
        let end = match first {
            '\'' | '"' => rest[1..].find(first)? + 2,
            _ if MARKS.contains(&first) => 1,
            _ => rest.find(|c: char| c.is_whitespace() || MARKS.contains(&c)).unwrap_or(rest.len()),
        };
        let token = &rest[..end];
        tokens.push(match token {
            _ if token.contains('\\') => return None,
            "nan" | "inf" | "-inf" | "None" => "null".to_owned(),
            _ if token.starts_with(['\'', '"']) => {
                serde_json::to_string(&token[1..end - 1]).ok()?
            }
            _ => respelled(token).unwrap_or_else(|| token.to_owned()),
        });
        rest = rest[end..].trim_start();
    }
    let is_array = tokens.iter().all(|token| token != "," && token != "{");
    let mut json = tokens.first()?.clone();
    for (before, token) in tokens.iter().zip(&tokens[1..]) {
        if !before.ends_with(['[', '{', ',', ':']) && !token.starts_with([']', '}', ',', ':']) {
            // Python would join two strings that have no comma between them.
            json.push(is_array.then_some(',')?);
        }
        json += token;
    }
    RawJson::parse(&json).ok()
}

/// The digits of a whole number that was written as a float, such as `101.0` or `1.01e+02`. One
/// that may have lost digits has none: a spreadsheet's `1.23E+11`, or a float from 2^53 on.
pub fn whole_number(text: &str) -> Option<String> {
    let value = text.parse::<f64>().ok().filter(|x| x.fract() == 0.0 && x.abs() < 53f64.exp2())?;
    let mantissa = text.split(['e', 'E']).next()?;
    let digits = mantissa.bytes().filter(u8::is_ascii_digit).count();
    ((value.abs() as u64).to_string().len() <= digits).then(|| (value as i64).to_string())
}

/// What an id such as `4.0` is meant as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FloatIds {
    /// The id 4, which was saved as a float
    Whole,
    /// The id 4.0
    Text,
}

/// What a column's ids have been. That may get an id refused, but never changes how it is spelt, or
/// a later file with other rows would miss its record.
#[derive(Clone, Copy, Default)]
pub struct IdTally {
    floats: Option<FloatIds>,
    has_numbers: bool,
    /// With one such as `2.5`, `2.0` is a name too.
    has_fractions: bool,
    /// Whether one such as `0.000` or `7.0` shows that points don't mark thousands.
    has_plain_floats: bool,
    has_text: bool,
}

/// Whether a cell is how a float column saves a whole number.
fn is_whole_float(cell: &str) -> bool {
    let is_padded = matches!(cell.as_bytes(), [b'0', b'0'..=b'9', ..]);
    cell.contains('.') && !is_padded && cell.parse::<f64>().is_ok_and(|value| value.fract() == 0.0)
}

impl IdTally {
    pub fn new(floats: Option<FloatIds>) -> IdTally {
        IdTally { floats, ..IdTally::default() }
    }

    pub fn add(&mut self, cell: &str) {
        let cell = cell.trim();
        match CellType::of(cell) {
            CellType::Missing => {}
            _ if is_whole_float(cell) => {
                self.has_numbers = true;
                self.has_plain_floats |= !is_grouped_by_points(cell);
            }
            CellType::Number => {
                self.has_numbers = true;
                self.has_fractions |= cell.contains('.');
            }
            _ => self.has_text = true,
        }
    }

    /// One of those ids, as its author meant it.
    pub fn id(self, cell: &str) -> Result<String> {
        let cell = cell.trim();
        let are_numbers = self.has_numbers && !self.has_text;
        ensure!(
            !(are_numbers && CellType::of(cell) == CellType::Missing),
            "the id is missing: among numbers, it is {cell:?}"
        );
        // With no point and no plus, as in 4E-12 or 1e5, it is likelier to be a name.
        let is_scientific = cell.contains(['e', 'E'])
            && (cell.contains('+') || cell.contains('.') && cell.contains('-'))
            && cell.replace(',', ".").parse::<f64>().is_ok();
        let may_be_floats = are_numbers && !self.has_fractions || self.floats.is_some();
        if self.floats != Some(FloatIds::Text)
            && (may_be_floats && is_whole_float(cell) || is_scientific)
        {
            ensure!(
                self.has_plain_floats || !is_grouped_by_points(cell),
                "the point in the id {cell} may mark thousands: save the ids as integers"
            );
            let whole = whole_number(cell).with_context(|| {
                format!(
                    "the id {cell:.40} was saved as a float, and is not whole or may have lost \
                     digits: save the ids as text or integers"
                )
            })?;
            ensure!(
                is_scientific || self.floats.is_some(),
                "the id {cell:.40} may be a name, or {whole} saved as a float: give \
                 --float-ids text to keep it, or --float-ids whole to make it {whole}"
            );
            return Ok(whole);
        }
        Ok(cell.to_owned())
    }
}

/// A float32 by its shortest decimal, since no filter asks for 0.10000000149011612. A large one
/// is a whole number, and keeps all of its digits.
pub fn float32_json(value: f32) -> Value {
    let is_small = value.abs() < 24f32.exp2();
    value.to_string().parse().ok().filter(|_| is_small).unwrap_or(f64::from(value)).into()
}

/// The same for a float16.
pub fn float16_json(value: f16) -> Value {
    let exact = f64::from(value);
    let rounded = (0..5).filter_map(|decimals| format!("{exact:.decimals$e}").parse().ok());
    let mut alike = rounded.filter(|&rounded| f16::from_f64(rounded) == value);
    alike.next().filter(|_| exact.fract() != 0.0).unwrap_or(exact).into()
}

pub fn parse_float(text: &str) -> Result<f32> {
    text.trim().parse().ok().with_context(|| match text.contains(',') {
        true => format!("{text:.40?} is not a number: save it with a decimal point and no comma"),
        false => format!("{text:.40?} is not a number"),
    })
}

/// A vector in one cell, as JSON, NumPy or PostgreSQL writes it.
pub fn parse_list(text: &str) -> Result<Vec<f32>> {
    let text = text.trim();
    if let Some((vector, [])) = Vector::split_from(text.as_bytes()) {
        return Ok(vector.0);
    }
    ensure!(!text.is_empty(), "the vector is missing");
    if text.contains("...") {
        bail!("NumPy has shortened the vector with \"...\": save each as a list, with tolist()");
    }
    let inside = |(open, close)| text.strip_prefix(open)?.strip_suffix(close);
    let values = [('[', ']'), ('{', '}'), ('(', ')')].into_iter().find_map(inside).unwrap_or(text);
    let parsed: Result<_> = match values.contains(',') {
        true => values.split(',').map(parse_float).collect(),
        false => values.split_whitespace().map(parse_float).collect(),
    };
    parsed.context("the vector must be a list of numbers")
}

pub fn has_brackets(cell: &str) -> bool {
    cell.trim_start().starts_with(['[', '{', '('])
}

/// NumPy keeps three numbers at each end of a long array. The cell may be a JSON string's text.
fn is_shortened(cell: &str) -> bool {
    let bare = cell.replace("\\n", " ").replace(['[', ']', ','], " ");
    let items = Vec::from_iter(bare.split_whitespace());
    items.len() >= 7
        && items[3] == "..."
        && items.iter().all(|&item| item == "..." || item.parse::<f64>().is_ok())
}

/// How many numbers a cell lists or stands for, or 0 if it has anything else.
pub fn list_len(cell: &str) -> usize {
    /// NumPy prints up to 1,000 in full.
    const FEWEST_SHORTENED: usize = 1001;
    let has_brackets = has_brackets(cell);
    if has_brackets && cell.contains("...") {
        return if is_shortened(cell) { FEWEST_SHORTENED } else { 0 };
    }
    // Without them, `12,5` is likelier to be one number.
    parse_list(cell).map(|list| list.len()).ok().filter(|&len| has_brackets || len > 2).unwrap_or(0)
}
