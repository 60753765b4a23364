//! INT96 timestamps, which have both more years and more decimals than any one of Arrow's units.

use std::fs::File;
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use parquet::column::reader::ColumnReader;
use parquet::file::reader::{FileReader, SerializedFileReader};

use super::BATCH_ROWS;

/// The Julian days that nanoseconds since 1970 can count, from 1677 to 2262.
const DAYS_IN_NANOSECONDS: RangeInclusive<u32> = 2_440_588 - 106_751..=2_440_588 + 106_750;

/// Whether those of a file must be read as nanoseconds. Fails if no unit would keep them all.
pub fn need_nanoseconds(file: &File) -> Result<bool> {
    let file = SerializedFileReader::new(file.try_clone()?)?;
    let (mut has_nanoseconds, mut has_far_days) = (false, false);
    for group in 0..file.num_row_groups() {
        let group = file.get_row_group(group)?;
        for column in 0..group.num_columns() {
            let ColumnReader::Int96ColumnReader(mut reader) = group.get_column_reader(column)?
            else {
                continue;
            };
            loop {
                let (mut levels, mut repeats, mut times) = (Vec::new(), Vec::new(), Vec::new());
                let (levels, repeats) = (Some(&mut levels), Some(&mut repeats));
                if reader.read_records(BATCH_ROWS, levels, repeats, &mut times)?.2 == 0 {
                    break;
                }
                for words in times.iter().map(|time| time.data()) {
                    let of_day = i64::from(words[1]) << 32 | i64::from(words[0]);
                    has_nanoseconds |= of_day % 1000 != 0;
                    has_far_days |= !DAYS_IN_NANOSECONDS.contains(&words[2]);
                }
            }
        }
    }
    ensure!(
        !(has_nanoseconds && has_far_days),
        "its INT96 timestamps have both nanoseconds and years outside 1677 to 2262: save them as \
         text, or as TIMESTAMP_MICROS"
    );
    Ok(has_nanoseconds)
}
