//! `pallas restore`: forced recovery, for a spare that waits for devices which are gone for good.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_net::document::Document;
use pallas_net::fleet::FleetDirectory;
use pallas_server::admin::{AdminClient, AdoptionOptions, AdoptionReport};
use pallas_server_core::{ForcedRecoveryStatus, NeededDevices, ServerState, ServerStatus};
use pallas_status::finding::format_count;
use pallas_wire::forced_recovery::{OrderWithRevocations, RecoveryRequest};
use pallas_wire::ids::Epoch;
use pallas_wire::register::branch::LostStripes;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A recovery that has been waiting for devices for this long needs more than the order allows.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Subcommand, Debug)]
pub enum RestoreCommand {
    /// Step 1, at the site: write a request to give up what the blocked spare is waiting for
    Request {
        /// Data directory of the running spare
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// File to send to headquarters. It holds no secret
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Step 2, at headquarters: review a request, and sign it with the fleet key
    Sign {
        /// File from `pallas restore request`
        request: PathBuf,
        /// Directory of the fleet key
        #[arg(long, value_name = "DIR")]
        fleet_dir: PathBuf,
        /// File to send back to the site
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Sign although saved writes may be lost. Without this flag, the request is only printed
        #[arg(long)]
        accept_loss: bool,
    },
    /// Step 3, at the site: apply the signed order, wait until the spare serves, and print the loss report
    Force {
        /// File from `pallas restore sign`
        order: PathBuf,
        /// Data directory of the spare, which must not have restarted since the request
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
    },
    /// Show what each forced recovery of the site may have lost, and what has been salvaged
    Report {
        /// Data directory of the running server
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
    },
    /// Give the records whose salvaged writes are listed conflicts the state that they had before the forced recovery
    Adopt {
        /// Data directory of the running server
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// Change the records. Without this flag, they are only listed
        #[arg(long)]
        apply: bool,
        /// Also replace the values that were written after the recovery. Each is then listed as overwritten
        #[arg(long)]
        include_edited: bool,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
    /// Stop applying the writes from before a forced recovery, so that a history can be imported. This cannot be undone
    Close {
        /// Data directory of the running server
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// Close although `pallas restore adopt` would change records. They keep their conflicts
        #[arg(long)]
        keep_conflicts: bool,
    },
}

impl RestoreCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Request { data_dir, output } => {
                let request = AdminClient::connect(&data_dir)?.create_recovery_request()?;
                request.write_new(&output)?;
                print_request(&request);
                println!(
                    "Send {} to headquarters for `pallas restore sign`. Keep the spare running.",
                    output.display()
                );
                Ok(())
            }
            Self::Sign { request, fleet_dir, output, accept_loss } => {
                let (request, fleet) = (RecoveryRequest::read_from(&request)?, FleetDirectory::open(&fleet_dir)?);
                print_request(&request);
                ensure!(accept_loss, "nothing was signed; if those devices cannot be brought back, add --accept-loss");
                let site = fleet.get_site(&request.site_name)?;
                let (revocations, rekey_orders) =
                    (fleet.list_revocations(&site)?, fleet.open_keyring(&site)?.get_orders());
                let order = fleet.sign_recovery_request(request)?;
                if !revocations.is_empty() {
                    println!("The order carries {}.", format_count(revocations.len() as u64, "revocation"));
                }
                OrderWithRevocations { order, revocations, rekey_orders }.write_new(&output)?;
                println!("Send {} to the site for `pallas restore force`.", output.display());
                Ok(())
            }
            Self::Force { order, data_dir, json } => print_reports(&force_recovery(&order, &data_dir)?, json),
            Self::Report { data_dir, json } => print_reports(&AdminClient::connect(&data_dir)?.get_status()?, json),
            Self::Adopt { data_dir, apply, include_edited, json } => {
                let options = AdoptionOptions { is_dry_run: !apply, includes_edited: include_edited };
                let report = AdminClient::connect(&data_dir)?.adopt_branches(options)?;
                if json {
                    println!("{}", serde_json::to_string_pretty(&report)?);
                } else {
                    print_adoption(&report, options);
                }
                Ok(())
            }
            Self::Close { data_dir, keep_conflicts } => close_branches(&data_dir, keep_conflicts),
        }
    }
}

fn close_branches(data_directory: &Path, keeps_conflicts: bool) -> Result<()> {
    let mut server = AdminClient::connect(data_directory)?;
    let adopted_count =
        server.adopt_branches(AdoptionOptions { is_dry_run: true, includes_edited: false })?.adopted_count;
    ensure!(
        adopted_count == 0 || keeps_conflicts,
        "nothing was closed: `pallas restore adopt` would change {}, which it cannot do afterwards; run it first, or add \
         --keep-conflicts",
        format_count(adopted_count as u64, "record")
    );
    match server.close_branches()? {
        0 => println!("This site has no open branch."),
        _ => println!("Closed. A write from before the forced recovery that still returns is listed as a conflict."),
    }
    Ok(())
}

fn print_adoption(report: &AdoptionReport, options: AdoptionOptions) {
    let print_keys = |title: &str, count: usize, keys: &BTreeSet<RecordKey>| {
        println!("{title}: {}", format_count(count as u64, "record"));
        keys.iter().for_each(|key| println!("  {}/{}", key.collection, key.id.escape_debug()));
        if count > keys.len() {
            println!("  and {} more", count - keys.len());
        }
    };
    let title = if options.is_dry_run { "Would change" } else { "Changed" };
    print_keys(title, report.adopted_count, &report.adopted_keys);
    println!("Conflicts: {} resolved, {} added", report.resolved_conflict_count, report.added_conflict_count);
    if report.edited_count > 0 {
        print_keys(
            "Edited since the recovery, or in a transaction with such a record",
            report.edited_count,
            &report.edited_keys,
        );
        println!("Resolve their conflicts in the app, or add --include-edited to replace those edits.");
    }
    if options.is_dry_run && report.adopted_count + report.resolved_conflict_count + report.added_conflict_count > 0 {
        println!("Nothing was changed. Add --apply once all surviving devices are back.");
    }
}

/// Returns the status once the server is serving in the order's generation.
fn force_recovery(order_path: &Path, data_directory: &Path) -> Result<ServerStatus> {
    let order = OrderWithRevocations::read_from(order_path)?;
    let first_epoch = u64::from(Epoch { generation: order.order.request.generation, number: 0 });
    let mut server = AdminClient::connect(data_directory)?;
    server.force_recovery(order)?;
    eprintln!("The spare has accepted the order. It continues even if this command is interrupted.");
    let mut last_unblocked_time = Instant::now();
    loop {
        let status = server.get_status()?;
        if status.state == ServerState::Serving && status.epoch >= first_epoch {
            return Ok(status);
        }
        match describe_blockage(&status) {
            None => last_unblocked_time = Instant::now(),
            Some(cause) if last_unblocked_time.elapsed() >= BLOCKED_TIMEOUT => {
                bail!("the spare is still blocked: {cause}")
            }
            Some(_) => {}
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns the cause and its remedy.
fn describe_blockage(status: &ServerStatus) -> Option<String> {
    const REMEDY: &str =
        "`pallas status` names the devices to bring back, and a new `pallas restore request` gives them up too";
    let blocked_stripe_count = status.archive.restore.as_ref().map_or(0, |restore| restore.blocked_stripe_count);
    if let Some(key_id) = &status.keys.missing_key {
        Some(format!("it lacks data key {key_id}; `pallas status` says what to do"))
    } else if blocked_stripe_count > 0 {
        Some(format!("the connected devices cannot complete {blocked_stripe_count} stripes; {REMEDY}"))
    } else if status.state == ServerState::Standby {
        Some(status.fault.as_ref().map_or("another server is in charge".to_owned(), ToString::to_string))
    } else {
        let needed = status.needed_devices.as_ref()?;
        Some(if needed.names.is_empty() && needed.is_sufficient {
            format!("{}; it then serves without a new order", format_enrolment_advice(needed))
        } else {
            format!("it needs {}; {REMEDY}", format_count(needed.count as u64, "more device"))
        })
    }
}

fn format_enrolment_advice(needed: &NeededDevices) -> String {
    format!("enrol {}, any will do", format_count(needed.count as u64, "more device"))
}

fn print_request(request: &RecoveryRequest) {
    println!("Site:              {}", request.site_name);
    println!("Connected devices: {}", request.connected_device_count);
    if let Some(needed) = NeededDevices::find_site_shortfall(request.connected_device_count) {
        println!("Too few to serve:  {}", format_enrolment_advice(&needed));
    }
    println!("Devices given up:  {}", format_names(request.excluded.values()));
    if request.is_rollback {
        println!(
            "Sealed data lost:  at worst, all writes after position {}; the site rolls back",
            request.sealed_position.0
        );
    } else {
        println!("At risk:           writes after position {} whose authors are gone too", request.sealed_position.0);
    }
    let LostStripes { hashes, segment_ranges } = &request.lost_stripes;
    if !hashes.is_empty() {
        println!(
            "Sealed data lost:  {} stripes; at worst, all writes at {}",
            hashes.len(),
            format_ranges(segment_ranges)
        );
    }
}

fn print_reports(status: &ServerStatus, is_json: bool) -> Result<()> {
    ensure!(status.state == ServerState::Serving, "this server is not serving; run the command on the one that is");
    if is_json {
        println!("{}", serde_json::to_string_pretty(&status.forced_recoveries)?);
    } else if status.forced_recoveries.is_empty() {
        println!("This site has had no forced recovery.");
    } else {
        status.forced_recoveries.iter().for_each(print_report);
    }
    Ok(())
}

fn print_report(report: &ForcedRecoveryStatus) {
    println!("Forced recovery in epoch {}", report.epoch);
    println!("  Devices given up: {}", format_names(&report.excluded_devices));
    if !report.incomplete_ranges.is_empty() {
        println!("  Lost:             some or all writes at {}", format_ranges(&report.incomplete_ranges));
    }
    println!("  May be lost:      writes after position {} that no surviving outbox holds", report.restore_point.0);
    if report.salvage_devices.is_empty() {
        return;
    }
    println!(
        "  Salvage:          automatic, once enough of these reconnect: {}",
        format_names(&report.salvage_devices)
    );
    println!("  Salvaged:         {} writes read from them by this server", report.salvaged_write_count);
}

fn format_ranges(ranges: &[RangeInclusive<WritePosition>]) -> String {
    let ranges: Vec<_> = ranges.iter().map(|range| format!("{} to {}", range.start().0, range.end().0)).collect();
    format!("positions {}", ranges.join(", "))
}

fn format_names(names: impl IntoIterator<Item = impl Display>) -> String {
    let names: BTreeSet<String> = names.into_iter().map(|name| name.to_string()).collect();
    if names.is_empty() { "none".to_owned() } else { Vec::from_iter(names).join(", ") }
}
