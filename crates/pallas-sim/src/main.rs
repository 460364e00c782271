//! The command line of the simulator.

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{Parser, Subcommand};
use pallas_sim::campaign::{CURRENT_SEED, Report, find_violation, run_answers_seed, run_seed, run_seeds};
use pallas_sim::fuzzing::run_fuzz_seed;
use pallas_sim::model::{ModelReport, RegisterModel, TailModel, check_model};
use pallas_sim::{Bug, Counter, Options};
use pallas_wire::simulation::SUPPORTS_MUTATIONS;
use parking_lot::Mutex;

const SEED_TIMEOUT: Duration = Duration::from_secs(120);

static RUNNING_SEEDS: Mutex<BTreeMap<u64, Instant>> = Mutex::new(BTreeMap::new());

/// Runs the production state machines under seeded faults. Exits non-zero on any violation.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// One seed, or the seeds from A up to but excluding B.
    #[arg(long, global = true, value_name = "A..B", default_value = "0..1000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Print every event. Use it with one seed.
    #[arg(long, global = true)]
    trace: bool,
    /// Enable one deliberate bug. Needs `--profile simulation`.
    #[arg(long, global = true, value_name = "NAME")]
    mutation: Option<Bug>,
    /// Check only what clients can see, and no internal invariant.
    #[arg(long, global = true)]
    promises_only: bool,
    /// End every seed with a flood and a forced recovery.
    #[arg(long, global = true)]
    floods: bool,
    /// Erase records in every seed.
    #[arg(long, global = true)]
    erasures: bool,
    /// Replace the data key in every seed.
    #[arg(long, global = true)]
    rekeys: bool,
    /// Upload attachments in every seed.
    #[arg(long, global = true)]
    uploads: bool,
    /// Set the restore policy `on-demand` in every seed.
    #[arg(long, global = true)]
    on_demand: bool,
    /// Give every server two addresses.
    #[arg(long, global = true)]
    second_addresses: bool,
    /// Connect the devices that have no server to each other.
    #[arg(long, global = true)]
    relay: bool,
    /// The number of threads. The default is one for each core.
    #[arg(long, global = true, default_value_t = 0, hide_default_value = true)]
    jobs: usize,
}

#[derive(Subcommand)]
enum Command {
    /// Enable each deliberate bug in turn, and fail unless one of the seeds catches it.
    Mutations,
    /// Alter messages and stored rows during the seeds, and fail on any panic.
    Fuzz,
    /// Explore every state of the abstract models of the register and of tail recovery.
    ModelCheck,
    /// Run only the part of each seed that checks a device's answers against their model (rules W4 and W5).
    Answers,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let parse_seed = |seed: &str| seed.parse::<u64>().map_err(|error| format!("seed {seed:?}: {error}"));
    let seeds = match text.split_once("..") {
        Some((start, end)) => parse_seed(start)?..parse_seed(end)?,
        None => parse_seed(text).map(|seed| seed..seed.saturating_add(1))?,
    };
    if seeds.is_empty() { Err("the range is empty; its end is exclusive".into()) } else { Ok(seeds) }
}

fn main() -> ExitCode {
    let Arguments {
        command,
        seeds,
        trace,
        mutation,
        promises_only,
        floods,
        erasures,
        rekeys,
        uploads,
        on_demand,
        second_addresses,
        relay,
        jobs,
    } = Arguments::parse();
    if !SUPPORTS_MUTATIONS && (mutation.is_some() || matches!(command, Some(Command::Mutations))) {
        eprintln!("error: a release build has no mutations; use `cargo run --profile simulation -p pallas-sim`");
        return ExitCode::FAILURE;
    }
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        eprint!("seed {}:", CURRENT_SEED.get());
        default_hook(information);
    }));
    rayon::ThreadPoolBuilder::new()
        .num_threads(if trace { 1 } else { jobs })
        .build_global()
        .expect("no pool exists yet");
    // A trace may wait for its reader.
    if !trace {
        std::thread::spawn(exit_on_stuck_seed);
    }
    let options = Options {
        bug: mutation,
        is_tracing: trace,
        is_promises_only: promises_only,
        is_flood_forced: floods,
        is_erasure_forced: erasures,
        is_rekey_forced: rekeys,
        is_upload_forced: uploads,
        is_on_demand_forced: on_demand,
        has_second_addresses: second_addresses,
        has_relay: relay,
    };
    let is_success = match command {
        None => run_campaign(seeds, |seed| run_seed(seed, options)),
        Some(Command::Answers) => run_campaign(seeds, |seed| run_answers_seed(seed, options)),
        Some(Command::Fuzz) => run_campaign(seeds, |seed| run_fuzz_seed(seed, options)),
        Some(Command::Mutations) => check_mutations(seeds, options),
        Some(Command::ModelCheck) => check_models(),
    };
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_campaign(seeds: Range<u64>, run: impl Fn(u64) -> Report + Sync) -> bool {
    let start_time = Instant::now();

    let report = run_seeds(seeds, |seed| {
        RUNNING_SEEDS.lock().insert(seed, Instant::now());
        let report = run(seed);
        RUNNING_SEEDS.lock().remove(&seed);
        report.violations.values().for_each(|violation| println!("seed {seed}: {violation}"));
        report
    });
    if report.seed_count > 1 {
        println!("{:<44} {:>12} {:>10}", "state", "occurrences", "seeds");
        for counter in Counter::list_all() {
            let occurrences = report.occurrences.get(&counter).copied().unwrap_or_default();
            println!("{:<44} {:>12} {:>10}", format!("{counter:?}"), occurrences.total_count, occurrences.seed_count);
        }
    }
    println!(
        "{} seeds, {} violations, {} steps, {:.1} virtual hours, fingerprint {:016x}, {:.1} s",
        report.seed_count,
        report.violations.len(),
        report.step_count,
        report.virtual_time.as_secs_f64() / 3_600.0,
        report.fingerprint,
        start_time.elapsed().as_secs_f64()
    );
    if let Some(seed) = report.violations.keys().next() {
        println!("To replay a violation, run again with `--seeds {seed} --trace`.");
    }
    report.violations.is_empty()
}

/// The step limit cannot end a loop within one step.
fn exit_on_stuck_seed() {
    loop {
        std::thread::sleep(SEED_TIMEOUT / 10);
        if let Some((seed, _)) = RUNNING_SEEDS.lock().iter().find(|(_, start_time)| start_time.elapsed() > SEED_TIMEOUT)
        {
            eprintln!("seed {seed}: still running after {SEED_TIMEOUT:?}, which indicates an endless loop");
            std::process::exit(1);
        }
    }
}

fn check_mutations(seeds: Range<u64>, options: Options) -> bool {
    let mut is_success = true;
    for bug in Bug::list_all().into_iter().filter(|&bug| options.bug.is_none_or(|selected| selected == bug)) {
        let result = find_violation(seeds.clone(), Options { bug: Some(bug), ..options });
        is_success &= result.is_some();
        match result {
            Some((seed, violation)) => println!("{bug:<26} seed {seed}: {violation}"),
            None => println!("{bug:<26} NOT CAUGHT"),
        }
    }
    is_success
}

fn check_models() -> bool {
    let print_report = |name: String, report: ModelReport| {
        println!("{name}: {} states, {} failures", report.state_count, report.failures.len());
        for (property, actions) in &report.failures {
            println!("  {property}: {}", actions.join(", "));
        }
        report.failures.is_empty()
    };
    let mut is_success = true;
    for model in [TailModel::new(5, 2, 4, 1), TailModel::new(5, 1, 5, 2)] {
        is_success &= print_report(format!("{model:?}"), check_model(model));
    }
    for model in [2, 3].map(RegisterModel::new) {
        is_success &= print_report(format!("{model:?}"), check_model(model));
    }
    is_success
}
