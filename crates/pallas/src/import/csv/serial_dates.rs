//! Dates that a spreadsheet has saved as its serial numbers, such as 46053 for 2026-01-31.
//!
//! No file says whether such a number is a date, or from which day it counts, so the import asks.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use heck::ToSnakeCase;
use jiff::SignedDuration;
use jiff::civil::{Time, date};

use super::cell_type::{CellType, DateOrder};

/// From March 1900, before which spreadsheets disagree, to the end of 2099.
const SERIAL_RANGE: Range<f64> = 61.0..73_051.0;
/// From 1927. A smaller number is more likely a year, a day of the month or a weight.
const MIN_TYPICAL_SERIAL: f64 = 10_000.0;
/// The years 2000 to 2039. Few other columns have this many values, and all of them in this range.
const RECENT_SERIAL_RANGE: Range<f64> = 36_526.0..51_136.0;
const MIN_RECENT_COUNT: usize = 2;

/// A column's name suggests dates if it has one of the first words, or ends with one of the second.
const DATE_WORDS: &str = "date dates datetime dob birthdate birthday fecha datum tarehe tarih дата تاريخ التاريخ";
const FINAL_DATE_WORDS: &str = "at on day time timestamp birth born death died due start end since until expiry \
    expires expiration admitted admission discharged discharge registered created updated modified seen visit";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum DateSystem {
    /// Excel, LibreOffice and Google Sheets
    #[default]
    #[value(name = "1900")]
    From1900,
    /// Workbooks from Excel for Mac before 2011
    #[value(name = "1904")]
    From1904,
}

impl DateSystem {
    /// Returns the serial number `cell` in ISO 8601, or `None` if it is none. A fraction is the time of day.
    pub fn convert_serial(self, cell: &str) -> Option<String> {
        let origin = if self == Self::From1900 { date(1899, 12, 30) } else { date(1904, 1, 1) };
        let time = origin.at(0, 0, 0, 0) + SignedDuration::from_secs((parse_serial(cell)? * 86_400.0).round() as i64);
        Some(if time.time() == Time::midnight() { time.date().to_string() } else { time.to_string() })
    }
}

/// Fails if `cell` of the column `name` may be a year, which as a serial number is a date of 1905.
pub fn refuse_year(name: &str, cell: &str) -> Result<()> {
    ensure!(
        !parse_serial(cell).is_some_and(|year| year.fract() == 0.0 && (1900.0..2100.0).contains(&year)),
        "{cell:?} in column {name:?} may be a year rather than a serial date; write it as a full date"
    );
    Ok(())
}

fn parse_serial(cell: &str) -> Option<f64> {
    let cell = cell.trim();
    let (days, fraction) = cell.split_once(['.', ',']).unwrap_or((cell, "0"));
    // `45,000` has a separator of thousands, which no spreadsheet adds to a date.
    let is_plain = !days.starts_with('0') && (days.len() > 3 || fraction == "0");
    let has_only_digits = days.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    let serial = (is_plain && has_only_digits).then(|| format!("{days}.{fraction}"))?.parse().ok()?;
    SERIAL_RANGE.contains(&serial).then_some(serial)
}

/// The evidence that a column whose cells are all dates or serial numbers holds dates.
#[derive(Default)]
pub struct SerialDateEvidence {
    /// The line and the text of the first typical serial number.
    example: Option<(u64, String)>,
    has_written_date: bool,
    has_distant_serial: bool,
    /// The recent serial numbers that are not round, as prices are.
    recent_count: usize,
}

impl SerialDateEvidence {
    /// Returns `None` if `cell` is neither a date nor a serial number.
    pub fn with_cell(mut self, line: u64, cell: &str) -> Option<Self> {
        let Some(serial) = parse_serial(cell) else {
            let is_date = |order| CellType::Date(order).convert_cell(cell).is_some();
            // One date settles what the column holds, so the others need no parsing.
            self.has_written_date = self.has_written_date || is_date(DateOrder::Dmy) || is_date(DateOrder::Mdy);
            return self.has_written_date.then_some(self);
        };
        if serial >= MIN_TYPICAL_SERIAL {
            self.example.get_or_insert_with(|| (line, cell.trim().to_owned()));
        }
        self.has_distant_serial |= !RECENT_SERIAL_RANGE.contains(&serial);
        self.recent_count += usize::from(serial % 50.0 != 0.0);
        Some(self)
    }

    /// Fails if the column `name` probably holds serial dates.
    pub fn check_column(self, name: &str) -> Result<()> {
        let is_recent = !self.has_distant_serial && self.recent_count >= MIN_RECENT_COUNT;
        if let Some((line, cell)) = self.example.filter(|_| self.has_written_date || is_recent || is_date_name(name)) {
            let date = DateSystem::default().convert_serial(&cell).unwrap_or_default();
            bail!(
                "line {line}: {cell:?} in column {name:?} may be a spreadsheet's serial number of the date {date}; \
                 pass --serial-dates {name:?}, or --no-serial-dates {name:?}"
            );
        }
        Ok(())
    }
}

fn is_date_name(name: &str) -> bool {
    let name = name.to_snake_case();
    let is_listed = |list: &str, word: &str| list.split(' ').any(|listed| listed == word);
    let is_rate = name.split('_').any(|word| word == "per");
    name.split('_').any(|word| is_listed(DATE_WORDS, word))
        || !is_rate && name.rsplit('_').next().is_some_and(|word| is_listed(FINAL_DATE_WORDS, word))
}
