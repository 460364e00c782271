//! `pallas fleet`: commands for headquarters.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::SystemTime;

use clap::{Args, Subcommand};
use pallas_net::files;
use pallas_net::fleet::{self, FleetDirectory};
use pallas_status::fleet::{AgeLimits, COLUMNS, SiteRow, build_table, sort_rows};

use crate::reports;

#[derive(Subcommand, Debug)]
pub enum FleetCommand {
    /// Generate the fleet key, which signs every credential
    Init {
        /// Directory for the fleet key and the sites' keys
        #[arg(long, value_name = "DIR")]
        fleet_dir: PathBuf,
    },
    /// Show every site, worst first, from its newest signed report
    Status(StatusArguments),
    /// Receive the reports that servers send with `pallas serve --report-url`
    Collect {
        /// The file fleet-public-key from the fleet directory; the collector needs no secret
        #[arg(long, value_name = "FILE")]
        public_key: PathBuf,
        /// Directory in which to keep the servers' newest reports
        #[arg(long, value_name = "DIR")]
        reports: PathBuf,
        /// TCP address on which to receive reports
        #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7490")]
        listen: SocketAddr,
    },
}

#[derive(Args, Debug)]
pub struct StatusArguments {
    /// Directory created by `pallas fleet init`
    #[arg(long, value_name = "DIR")]
    fleet_dir: PathBuf,
    /// Report files, or directories of them
    #[arg(long, value_name = "PATH", required = true, num_args = 1..)]
    reports: Vec<PathBuf>,
    /// Age from which a report counts as stale
    #[arg(long, value_name = "DURATION", default_value = "2days")]
    max_age: humantime::Duration,
    /// Time without a report after which a site that sends them to the collector is stale. It sends one every 15 minutes
    #[arg(long, value_name = "DURATION", default_value = "50min")]
    max_silence: humantime::Duration,
    /// Also write the table as an HTML page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl FleetCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Init { fleet_dir } => {
                FleetDirectory::create(&fleet_dir)?;
                println!("Created a fleet in {}. Keep this directory secret, and back it up.", fleet_dir.display());
                Ok(())
            }
            Self::Status(arguments) => print_fleet_status(arguments),
            Self::Collect { public_key, reports, listen } => {
                reports::run_collector(fleet::read_public_key(&public_key)?, reports, listen)
            }
        }
    }
}

fn print_fleet_status(arguments: StatusArguments) -> anyhow::Result<()> {
    let (fleet, now) = (FleetDirectory::open(&arguments.fleet_dir)?, SystemTime::now());
    let reports = reports::read_reports(&fleet, &arguments.reports)?;
    let limits = AgeLimits { max_age: arguments.max_age.into(), max_silence: arguments.max_silence.into() };
    let sites = fleet.list_sites()?;
    let mut rows = build_table(&sites, &reports, now, limits);
    for site in &sites {
        let is_revoked = |key| reports.iter().any(|report| report.site.id == site.id && report.lists_revoked_key(key));
        let holders = fleet.list_revoked_key_holders(site, is_revoked)?;
        let names = Vec::from_iter(holders.iter().map(|subject| subject.name.as_str()));
        rows.iter_mut().filter(|row| row.site == site.name).for_each(|row| row.add_revoked_key_holders(&names));
    }
    sort_rows(&mut rows);
    if let Some(path) = &arguments.html {
        let page = pallas_status::page::render_fleet_page(&rows, &humantime::format_rfc3339_seconds(now).to_string());
        files::replace_file(path, page.as_bytes())?;
    }
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&rows)?);
    } else {
        print_table(&rows);
    }
    Ok(())
}

fn print_table(rows: &[SiteRow]) {
    let lines: Vec<_> =
        [COLUMNS.map(str::to_owned)].into_iter().chain(rows.iter().map(SiteRow::format_cells)).collect();
    let widths: [usize; COLUMNS.len()] =
        std::array::from_fn(|index| lines.iter().map(|cells| cells[index].chars().count()).max().unwrap_or(0));
    for cells in &lines {
        let line: String = cells.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        println!("{}", line.trim_end());
    }
}
