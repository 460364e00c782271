#!/usr/bin/env python3
"""Measures four cases of journal/backlog-drain.md at once, on 32 cores, in under three minutes.

Usage: measure.py PALLAS WORK_DIRECTORY [--preload]

The first call needs --preload, which only builds the site. The long drains are stopped before the lab's audit, so their
figures come from the spare's status and the lab's progress lines.
"""

import json
import random
import re
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TIMEOUT_SECONDS = 172
POLL_INTERVAL_SECONDS = 0.25
SITE = (Path(__file__).parents[2] / "scenarios/backlog.toml").read_text().split("[[events]]")[0]


def format_event(seconds: int, action: str, arguments: str) -> str:
    return f'[[events]]\nat = "{seconds}s"\naction = "{action}"\n{arguments}\n'


def format_death(seconds: int, server: str) -> str:
    devices = format_event(seconds, "destroy", 'devices = "ensemble"\ncount = 2')
    return format_event(seconds, "destroy", f'server = "{server}"') + devices


LONG_OUTAGE = (
    format_death(2, "primary")
    + format_event(2, "set_load", "writes_per_second = 14000")
    + format_event(42, "set_load", "writes_per_second = 300")
    + format_event(42, "start", 'server = "spare"')
)
# The cores and the events of each case.
CASES = {
    "drain": ("0-11", LONG_OUTAGE),
    "second-death": (
        "12-22",
        LONG_OUTAGE + format_death(104, "spare") + format_event(105, "start", 'server = "third"'),
    ),
    "reference": ("23-27", format_death(2, "primary") + format_event(62, "start", 'server = "spare"')),
    "standby": (
        "28-31",
        format_event(20, "start", 'server = "standby"') + format_event(70, "set_load", "writes_per_second = 300"),
    ),
}


def start_lab(pallas: str, directory: Path, name: str, cores: str, events: str) -> subprocess.Popen[bytes]:
    scenario = directory / f"{name}.toml"
    scenario.write_text(SITE + events)
    command = ["taskset", "-c", cores, pallas, "lab", "run", str(scenario), "--output", str(directory / name)]
    command += ["--scale", "0.25", "--set", "workload.seed=43", "--seed", str(random.randrange(1 << 20))]
    with (directory / f"{name}.log").open("wb") as log:
        return subprocess.Popen([*command, "--preload-cache", str(directory / "cache")], stdout=log, stderr=log)


def read_spare(output: Path) -> tuple[int, int, float] | None:
    """Returns the saved position, the peak memory in MB and the CPU seconds of the spare, if it serves."""
    try:
        address = re.findall(r"http_address=(\S+)", (output / "logs/spare.log").read_text())[0]
        with urllib.request.urlopen(f"http://{address}/v1/status", timeout=2) as response:
            status = json.load(response)
        process = Path(
            "/proc", subprocess.check_output(["pgrep", "-f", f"{output}/work/nodes/spare$"], text=True).strip()
        )
        peak_kilobytes = int(re.findall(r"VmHWM:\s*(\d+)", (process / "status").read_text())[0])
        cpu_ticks = sum(map(int, (process / "stat").read_text().split()[13:15]))
    except (OSError, IndexError, subprocess.CalledProcessError):
        return None
    return (status["saved_position"], peak_kilobytes // 1000, cpu_ticks / 100) if status["state"] == "serving" else None


def describe_drain(samples: list[tuple[float, int, int, float]]) -> str:
    (start_time, start_position, _, start_cpu), (end_time, end_position, peak_megabytes, end_cpu) = (
        samples[0],
        samples[-1],
    )
    longest_pause, progress_time, position = 0.0, start_time, start_position
    for sample_time, saved_position, _, _ in samples:
        longest_pause = max(longest_pause, sample_time - progress_time)
        if saved_position > position:
            progress_time, position = sample_time, saved_position
    return (
        f"{end_position - start_position} writes in {end_time - start_time:.0f} s, {end_cpu - start_cpu:.0f} core-s, "
        f"longest pause {longest_pause:.1f} s, {peak_megabytes} MB"
    )


def run_case(pallas: str, directory: Path, name: str) -> str:
    output, deadline = directory / name, time.monotonic() + TIMEOUT_SECONDS
    subprocess.run(["rm", "-rf", str(output)], check=True)
    lab, log_path = start_lab(pallas, directory, name, *CASES[name]), directory / f"{name}.log"
    samples: list[tuple[float, int, int, float]] = []
    while lab.poll() is None and time.monotonic() < deadline:
        if "undoing all faults" not in log_path.read_text() and (sample := read_spare(output)):
            samples.append((time.monotonic(), *sample))
        time.sleep(POLL_INTERVAL_SECONDS)
    lab.kill()
    lab.wait()
    log = log_path.read_text()
    parts = [describe_drain(samples)] if samples else []
    parts += re.findall(r"\w+ is ready \S+|\S+ s\] \w+: serving, epoch [3-9]|\S+ s\] undoing", log)
    progress = re.findall(r"(\d+) of (\d+) writes saved, link (\d+)", log)
    if name in ("drain", "second-death"):
        parts.append(
            " ".join(f"{int(saved) // 1000}/{int(total) // 1000}k@{rate}" for saved, total, rate in progress[4:])
        )
    if (output / "report.json").exists():
        report = json.loads((output / "report.json").read_text())
        parts.append(f"p99 by phase {[phase['time_to_saved_ms']['p99'] for phase in report['phases']]}")
        parts.append(f"drain {[rebuild['time_to_drain_s'] for rebuild in report['rebuilds']]}")
        parts.append(f"{len(report['violations'])} violations")
    subprocess.run(["rm", "-rf", str(output)], check=True)
    return f"{name}: {'; '.join(parts) or log[-200:]}"


def main() -> None:
    pallas, directory = sys.argv[1], Path(sys.argv[2]).resolve()
    directory.mkdir(parents=True, exist_ok=True)
    if "--preload" in sys.argv:
        sys.exit(start_lab(pallas, directory, "preload", "0-31", format_event(1, "heal", "")).wait())
    with ThreadPoolExecutor(len(CASES)) as pool:
        print(*pool.map(lambda name: run_case(pallas, directory, name), CASES), sep="\n")


if __name__ == "__main__":
    main()
