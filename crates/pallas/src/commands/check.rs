//! `pallas check` and `pallas drill`: whether a running site could rebuild, in theory and in practice.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use clap::Args;
use pallas_server::admin::AdminClient;
use pallas_server_core::archive::status::{
    Advice, Coverage, DeferredStatus, DrillOutcome, DrillReport, ReadinessReport, RestorePolicy, Verdict,
};
use pallas_status::finding::{Detail, Finding};
use pallas_status::keys::describe_key_problems;
use pallas_status::server::{describe_remaining_copy, describe_spare_faults};
use serde::Serialize;

/// The exit codes that Nagios-style monitoring expects.
const EXIT_OK: i32 = 0;
const EXIT_WARNING: i32 = 1;
const EXIT_CRITICAL: i32 = 2;
const EXIT_UNKNOWN: i32 = 3;

#[derive(Args, Debug)]
#[command(after_help = "Exit codes: 0 ready or passed, 1 at risk, 2 blocked or failed, 3 no serving server.")]
pub struct CheckArguments {
    /// Data directory of the server that runs on this computer
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct CheckReport {
    #[serde(flatten)]
    readiness: ReadinessReport,
    /// The connected devices whose release is too old to save writes or supply fragments.
    refused_devices: Vec<Arc<str>>,
    /// Present while the server's own copy is incomplete.
    deferred_attachments: Option<DeferredStatus>,
    /// False while the server rewrites the history for the restore policy, or computes the digests that it needs.
    is_policy_in_effect: bool,
    /// Why this server's rebuild has copied every record first, although the policy is `on-demand`.
    full_copy_reason: Option<String>,
    /// A rekey that is due, and the spares that cannot open the current key.
    key_problems: Vec<Finding>,
    /// The running spares whose disks fail.
    spare_faults: Option<Finding>,
}

impl CheckArguments {
    pub fn run_check(self) -> ! {
        let fetch_report = |server: &mut AdminClient| {
            let mut readiness = server.check_readiness()?;
            let status = server.get_status()?;
            let spare_faults = describe_spare_faults(&status);
            let (refused_devices, key_problems) =
                (status.releases.refused_devices, describe_key_problems(&status.keys));
            if readiness.verdict == Verdict::Ready
                && !(refused_devices.is_empty() && key_problems.is_empty() && spare_faults.is_none())
            {
                readiness.verdict = Verdict::AtRisk;
            }
            Ok(CheckReport {
                is_policy_in_effect: readiness.restore_policy == RestorePolicy::Full
                    || !status.archive.is_rewriting_for_policy && status.archive.undigested_bytes == 0,
                full_copy_reason: status.archive.full_copy_reason,
                readiness,
                deferred_attachments: status.archive.deferred_attachments,
                refused_devices,
                key_problems,
                spare_faults,
            })
        };
        self.run_request(fetch_report, print_readiness, |report| match report.readiness.verdict {
            Verdict::Ready => EXIT_OK,
            Verdict::AtRisk => EXIT_WARNING,
            Verdict::Blocked => EXIT_CRITICAL,
        })
    }

    pub fn run_drill(self) -> ! {
        self.run_request(AdminClient::run_drill, print_drill, |report| match report.outcome {
            DrillOutcome::Passed => EXIT_OK,
            DrillOutcome::Blocked { .. } | DrillOutcome::Failed { .. } => EXIT_CRITICAL,
        })
    }

    fn run_request<Report: Serialize>(
        self,
        send_request: fn(&mut AdminClient) -> Result<Report, pallas_server::admin::AdminError>,
        print_report: fn(&Report),
        get_exit_code: fn(&Report) -> i32,
    ) -> ! {
        let fetch_and_print = || {
            let report = send_request(&mut AdminClient::connect(&self.data_dir)?)?;
            if self.json {
                println!("{}", serde_json::to_string_pretty(&report)?);
            } else {
                print_report(&report);
            }
            anyhow::Ok(get_exit_code(&report))
        };
        std::process::exit(fetch_and_print().inspect_err(crate::print_error).unwrap_or(EXIT_UNKNOWN))
    }
}

fn print_readiness(check: &CheckReport) {
    let CheckReport { readiness: report, deferred_attachments, refused_devices, key_problems, spare_faults, .. } =
        check;
    println!(
        "{}\n",
        match report.verdict {
            Verdict::Ready => "Ready: a spare could rebuild this site now.",
            Verdict::AtRisk if report.advice.iter().any(|advice| matches!(advice, Advice::UpgradeSpares { .. })) =>
                "At risk: a running spare is too old to rebuild this site.",
            Verdict::AtRisk if report.advice.contains(&Advice::AwaitSalvage) =>
                "At risk: the devices may lack writes that the server has yet to salvage.",
            Verdict::AtRisk if report.advice.is_empty() && !refused_devices.is_empty() =>
                "At risk: some devices are too old to save their writes.",
            Verdict::AtRisk if report.advice.is_empty() && !key_problems.is_empty() =>
                "At risk: the site's data key needs the attention of headquarters.",
            Verdict::AtRisk if report.advice.is_empty() && spare_faults.is_some() =>
                "At risk: a running spare cannot use its disk.",
            Verdict::AtRisk => "At risk: a spare could rebuild this site now, but the margin is too small.",
            Verdict::Blocked => "Blocked: a spare would have to wait for absent or sleeping devices.",
        }
    );
    println!("Now            {}", describe_coverage(&report.now));
    match &report.emptiest_hour {
        Some(hour) => {
            println!("Emptiest hour  {} ({} h ago)", describe_coverage(&hour.coverage), hour.seconds_ago / 3600)
        }
        None => println!("Emptiest hour  unknown until the site has run for two hours"),
    }
    let format_seconds = |seconds| humantime::format_duration(Duration::from_secs(seconds));
    println!("Rebuild time   about {}", format_seconds(report.expected_rebuild_seconds));
    let [full, records, on_demand] =
        [report.full_rebuild_seconds, report.records_rebuild_seconds, report.on_demand_rebuild_seconds]
            .map(format_seconds);
    let state = match report.restore_policy {
        RestorePolicy::Full => "",
        _ if check.is_policy_in_effect => ", in effect",
        _ => ", being prepared",
    };
    let policy = report.restore_policy;
    println!(
        "Restore policy {policy}{state} (full: about {full}; records: about {records}; on-demand: about {on_demand})"
    );
    check.full_copy_reason.iter().for_each(|reason| println!("Last rebuild   copied every record first: {reason}"));
    println!("Spare release  {} or later", report.min_spare_release);
    println!("Stable devices {}", report.stable_device_count);
    let [stored, capacity] = [report.stored_bytes, report.capacity_bytes].map(|size| ByteSize(size).display().si());
    println!("Storage        {stored} of history; the devices offer {capacity}");
    report.needed_sleepers.into_iter().for_each(|sleepers| println!("\n{}", Detail::from(sleepers)));
    report.advice.iter().for_each(|advice| println!("\n{}", Detail::from(advice)));
    if !refused_devices.is_empty() {
        println!("\nUpgrade these devices, which are too old to take part: {}.", refused_devices.join(", "));
    }
    key_problems
        .iter()
        .chain(spare_faults)
        .for_each(|finding| println!("\n{} {}", finding.headline, finding.details.join(" ")));
    if let Some(deferred) = deferred_attachments {
        println!("\nKeep all devices on: the server's copy is incomplete. {}", describe_remaining_copy(deferred));
    }
    if report.advises_records_policy() {
        println!(
            "\nWith `pallas site set restore-policy records`, a spare would serve about {} min sooner, and copy the \
             attachments afterwards.",
            (report.full_rebuild_seconds - report.records_rebuild_seconds) / 60
        );
    }
}

fn describe_coverage(coverage: &Coverage) -> String {
    match coverage.margin {
        ..0 => format!("{} devices, at least {} too few", coverage.device_count, -coverage.margin),
        margin => format!("{} devices, of which any {margin} could fail", coverage.device_count),
    }
}

fn print_drill(report: &DrillReport) {
    match &report.outcome {
        DrillOutcome::Passed => println!(
            "Passed: restored {} writes ({}) from the devices in {:.1} s. They equal the server's own.",
            report.sealed_position,
            ByteSize(report.verified_bytes).display().si(),
            Duration::from_millis(report.duration_ms).as_secs_f64()
        ),
        DrillOutcome::Blocked { stripe_count, needed_devices } => println!(
            "Blocked: the connected devices lack {stripe_count} stripes. Bring back or switch on: {}.",
            needed_devices.join(", ")
        ),
        DrillOutcome::Failed { reason } => println!("Failed: {reason}."),
    }
    if !report.faulty_devices.is_empty() {
        println!("The server will repair the damaged fragments on: {}.", report.faulty_devices.join(", "));
    }
}
