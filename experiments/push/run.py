#!/usr/bin/env python3
"""Runs variants of scenarios/apps.toml that differ in what the devices follow, and prints one line for each.

    experiments/push/run.py target/release/pallas /dev/shm/push --scale 0.02 --seed 1 none shares all-150

A case's bytes for each change are its link bytes beyond those of `none`, divided by the number of lags. With
`--rebuild`, the scenario keeps its events, photos and searches.
"""

import argparse
import json
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

SCENARIO_PATH = Path(__file__).resolve().parents[2] / "scenarios" / "apps.toml"
STEADY_SECONDS = 50
SHARE = 'subscribe = [{ collection = "patients", share = 0.05 }]'
ALL = 'subscribe = [{ collection = "patients", share = 1.0 }]'
STREAM = 'follow = [{ collection = "patients", share = 1.0 }]'

# What the 120 ward tablets follow, then 30 of the roaming phones, and then the other 270.
CASES = {
    "none": ("", "", ""),
    "shares": (SHARE, SHARE, SHARE),
    "all-150": (ALL, ALL, ""),
    "all-420": (ALL, ALL, ALL),
    "streams-150": (STREAM, STREAM, ""),
    "streams-420": (STREAM, STREAM, STREAM),
}


def create_scenario(case: str, has_rebuild: bool) -> str:
    text = re.sub(r"(?m)^subscribe = .*\n", "", SCENARIO_PATH.read_text())
    head, ward, roaming, *absent = text.split("[[devices]]\n")
    groups = [
        ward,
        roaming.replace('"roaming"', '"rounds"').replace("count = 300", "count = 30"),
        roaming.replace("count = 300", "count = 270"),
    ]
    groups = [f"{line}\n{group}" for line, group in zip(CASES[case], groups, strict=True)]
    text = "[[devices]]\n".join([head, *groups, *absent])
    if has_rebuild:
        return text
    text = re.sub(r"(?m)^(searches_per_second|photo|downloads_per_photo).*\n", "", text)
    return text.split("[[events]]")[0].replace('duration = "20m"', f'duration = "{STEADY_SECONDS}s"')


def summarize_report(report: dict[str, Any]) -> str:
    def format_percentiles(name: str) -> str:
        return f"{report[name]['p50']}/{report[name]['p99']}"

    seconds = report["link_use"][:STEADY_SECONDS]
    lag_name = max(["subscription_lag_ms", "stream_lag_ms"], key=lambda name: report[name]["count"])
    fields = {
        "saved_ms": format_percentiles("time_to_saved_ms"),
        "lag_ms": format_percentiles(lag_name),
        "changes": report[lag_name]["count"],
        "link_kB_per_s": sum(row["uplink_bytes"] + row["downlink_bytes"] for row in seconds) // 1000 // len(seconds),
        "airtime": round(sum(row["airtime_s"] for row in seconds) / len(seconds), 2),
        "violations": len(report["violations"]),
        "bottleneck": report["host"]["is_bottleneck"],
    }
    for rebuild in report["rebuilds"]:
        fields |= {name: rebuild[f"time_to_{name}_s"] for name in ["serving", "ready", "current", "drain"]}
    return " ".join(f"{name}={value}" for name, value in fields.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--scale", default="0.02")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--rebuild", action="store_true")
    parser.add_argument("--set", action="append", default=[])
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for case in arguments.cases:
        path = arguments.output_directory / f"{Path(arguments.binary).name}-{case}-{arguments.seed}"
        path.with_suffix(".toml").write_text(create_scenario(case, arguments.rebuild))
        shutil.rmtree(path, ignore_errors=True)
        command = [arguments.binary, "lab", "run", path.with_suffix(".toml"), "--output", path, "--json"]
        command += ["--scale", arguments.scale, "--seed", arguments.seed]
        command += ["--preload-cache", arguments.output_directory / "cache"]
        command += [f"--set={setting}" for setting in ["workload.seed=1", *arguments.set]]
        with path.with_suffix(".log").open("w") as log:
            subprocess.run(command, stdout=subprocess.DEVNULL, stderr=log, check=False)
        print(path.name, summarize_report(json.loads((path / "report.json").read_text())), flush=True)


if __name__ == "__main__":
    main()
