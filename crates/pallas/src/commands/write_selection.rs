//! The options by which `pallas undo` and `pallas conflicts` select writes.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::ensure;
use clap::Args;
use jiff::Timestamp;
use pallas_server::admin::corrections::WriteSelection;

use crate::local_time::{format_time, parse_period};

#[derive(Args, Debug)]
pub struct SelectionArguments {
    /// Data directory of the serving server, which runs on this computer
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Name of the device that made the writes. `import` and `undo` select those of these commands
    #[arg(long, value_name = "NAME")]
    pub device: Option<String>,
    /// First time, by that device's clock: 10:00, "2027-01-31 10:00" or 2027-01-31, in this computer's time zone unless an
    /// offset such as +03:00 follows
    #[arg(long, value_name = "TIME", value_parser = parse_period)]
    pub from: Option<RangeInclusive<Timestamp>>,
    /// Last time. It includes that whole second, minute or day
    #[arg(long, value_name = "TIME", value_parser = parse_period)]
    pub to: Option<RangeInclusive<Timestamp>>,
    /// Select only the writes to this collection and its attachments. Repeatable
    #[arg(long, value_name = "NAME")]
    pub collection: Vec<String>,
}

impl SelectionArguments {
    pub fn create_selection(&self) -> anyhow::Result<WriteSelection> {
        let start = self.from.as_ref().map_or(i64::MIN, |period| period.start().as_millisecond());
        let end = self.to.as_ref().map_or(i64::MAX, |period| period.end().as_millisecond());
        ensure!(start <= end, "--from {} is after --to {}", format_time(start), format_time(end));
        Ok(WriteSelection { device: self.device.clone(), times_ms: start..=end, collections: self.collection.clone() })
    }
}
