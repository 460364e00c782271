//! Runs the lab's small scenarios against the product. The runs mostly wait for timers, so a test starts several at once.

#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use pallas_lab::ports::PortAllocator;
use serde_json::Value;
use tempfile::TempDir;

const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small");
/// Only a failing test waits this long. It exceeds the scenarios' duration plus the lab's stall timeout.
const TIMEOUT: Duration = Duration::from_secs(600);

/// A `pallas` process in a temporary working directory, which a failed test keeps.
struct LabProcess {
    child: Child,
    directory: TempDir,
}

impl LabProcess {
    fn start<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Self {
        let directory = TempDir::with_prefix("pallas-lab-test-").unwrap();
        let log = File::create(directory.path().join("lab.log")).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_pallas"));
        command.args(arguments).current_dir(&directory).stdout(log.try_clone().unwrap()).stderr(log);
        Self { child: command.spawn().unwrap(), directory }
    }

    fn start_scenario(name: &str, arguments: &[&str]) -> Self {
        let path = format!("{SCENARIO_DIRECTORY}/{name}.toml");
        Self::start(["lab", "run", &path, "--output", "output"].into_iter().chain(arguments.iter().copied()))
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn read_log(&self) -> String {
        fs::read_to_string(self.get_path("lab.log")).unwrap()
    }

    #[track_caller]
    fn wait_for_value<T>(&mut self, mut poll: impl FnMut(&mut Self) -> Option<T>) -> T {
        let deadline = Instant::now() + TIMEOUT;
        while Instant::now() < deadline {
            match poll(self) {
                Some(value) => return value,
                None => std::thread::sleep(Duration::from_millis(100)),
            }
        }
        panic!("timeout after {TIMEOUT:?}:\n{}", self.read_log());
    }

    #[track_caller]
    fn wait_for_log_text(&mut self, text: &str) {
        self.wait_for_value(|process| {
            let (status, log) = (process.child.try_wait().unwrap(), process.read_log());
            assert!(status.is_none() || log.contains(text), "the lab ended without printing {text:?}:\n{log}");
            log.find(text)
        });
    }

    #[track_caller]
    fn wait_for_exit(&mut self) -> ExitStatus {
        self.wait_for_value(|process| process.child.try_wait().unwrap())
    }

    #[track_caller]
    fn wait_for_success(&mut self) {
        assert!(self.wait_for_exit().success(), "{:?}:\n{}", self.directory, self.read_log());
    }

    /// Asserts that the run has no violation and that a started server became ready. Returns the report.
    #[track_caller]
    fn wait_for_clean_rebuild(&mut self) -> Value {
        self.wait_for_success();
        let report: Value = serde_json::from_slice(&fs::read(self.get_path("output/report.json")).unwrap()).unwrap();
        assert_eq!(report["violations"], serde_json::json!([]));
        let rebuilds = report["rebuilds"].as_array().unwrap();
        assert!(rebuilds.iter().any(|rebuild| rebuild["time_to_ready_s"].is_number()), "{}", self.read_log());
        report
    }
}

impl Drop for LabProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        self.directory.disable_cleanup(std::thread::panicking());
    }
}

/// Counts the processes whose command line names a path under `directory`.
fn count_processes(directory: &Path) -> usize {
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let command_lines = entries.flat_map(|entry| fs::read_to_string(entry.path().join("cmdline")));
    command_lines.filter(|line| line.contains(directory.to_str().unwrap())).count()
}

#[test]
#[ignore = "slow; .ci/run-tests runs it"]
fn fault_scenarios_and_the_demo_end_without_a_violation() {
    let mut demo = LabProcess::start(["demo"]);
    let names = ["stampede", "zombie", "rival-spares", "death-during-rebuild", "damaged-devices", "fleet"];
    let mut runs = names.map(|name| LabProcess::start_scenario(name, &[]));
    LabProcess::start_scenario("random", &[]).wait_for_success();
    for run in &mut runs {
        run.wait_for_clean_rebuild();
    }
    demo.wait_for_log_text("the devices refuse primary");
    demo.wait_for_success();
}

#[test]
fn cached_preload_of_a_trace_file_is_reused() {
    let mut generator = LabProcess::start(
        "lab generate --records 150 --history-bytes 1MB --devices 7 --live-writes 2000".split_whitespace(),
    );
    generator.wait_for_success();
    let [trace, cache] = ["lab.log", "cache"].map(|name| generator.get_path(name).display().to_string());
    let arguments = ["--trace", &trace, "--preload-cache", &cache];

    let mut first = LabProcess::start_scenario("rebuild", &arguments);
    first.wait_for_log_text("starting live load");
    let mut second = LabProcess::start_scenario("rebuild", &arguments);
    second.wait_for_log_text("copying the preloaded site");
    let report = second.wait_for_clean_rebuild();
    assert_eq!(first.wait_for_clean_rebuild()["preloaded_writes"], report["preloaded_writes"]);
    for field in ["time_to_search_s", "time_to_complete_copy_s", "longest_pause_ms", "server_cpu_s"] {
        assert!(report["rebuilds"][0][field].is_number(), "{field}");
    }
    assert!(fs::read_to_string(second.get_path("output/link-use.svg")).unwrap().contains("spare ready"));
}

#[test]
fn apps_are_measured_and_judged_through_a_rebuild() {
    let mut run = LabProcess::start_scenario("apps", &[]);
    let report = run.wait_for_clean_rebuild();
    for name in ["subscriptions", "searches", "change_streams", "attachments"] {
        let promise = report["promises"].as_array().unwrap().iter().find(|promise| promise["promise"] == name);
        assert_eq!(promise.unwrap()["result"], "passed", "{name}");
    }
    for field in ["search_ms", "photo_saved_ms", "download_ms", "subscription_lag_ms", "stream_lag_ms"] {
        let phases = report["phases"].as_array().unwrap();
        assert!(phases.iter().any(|phase| phase[field]["count"].as_u64().unwrap() > 0), "{field}");
    }
    assert!(report["rebuilds"][0]["time_to_current_s"].is_number());
    let loads = &report["subscription_loads"][0];
    assert!(loads["time_ms"]["max"].is_number() && loads["link_bytes"]["max"].as_u64().unwrap() > 0, "{loads}");
    assert!(fs::read_to_string(run.get_path("output/times.md")).unwrap().contains("| has current subscriptions |"));
}

#[test]
fn shards_run_one_site_and_their_results_merge() {
    let (mut ports, hosts) = (PortAllocator::default(), tempfile::NamedTempFile::new().unwrap());
    let coordinator = ports.allocate_address(Ipv4Addr::LOCALHOST.into()).unwrap();
    fs::write(&hosts, format!("{coordinator}\n127.0.0.1\n127.0.0.1\n")).unwrap();
    let hosts = hosts.path().to_str().unwrap();
    let mut shards =
        ["0/3", "1/3", "2/3"].map(|shard| LabProcess::start_scenario("rebuild", &["--hosts", hosts, "--shard", shard]));
    shards[0].wait_for_clean_rebuild();
    shards.iter_mut().for_each(LabProcess::wait_for_success);

    let outputs = shards.each_ref().map(|shard| shard.get_path("output").display().to_string());
    let mut merge =
        LabProcess::start(["lab", "merge", "--output", "output"].into_iter().chain(outputs.iter().map(String::as_str)));
    merge.wait_for_clean_rebuild();
    LabProcess::start(["lab", "check", merge.get_path("output").to_str().unwrap()]).wait_for_success();
}

#[test]
fn no_process_outlives_an_interrupted_or_killed_lab() {
    for signal in ["INT", "KILL"] {
        let mut run = LabProcess::start_scenario("rebuild", &["--set", "events=[]"]);
        run.wait_for_log_text("starting live load");
        let work_directory = run.get_path("output/work").canonicalize().unwrap();
        assert_eq!(count_processes(&work_directory), 8);

        let script = format!("kill -s {signal} {}", run.child.id());
        assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
        assert!(!run.wait_for_exit().success());
        run.wait_for_value(|_| (count_processes(&work_directory) == 0).then_some(()));
        assert_eq!(work_directory.exists(), signal == "KILL");
    }
}
