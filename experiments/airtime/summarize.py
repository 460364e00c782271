"""Divides a period of the virtual site's --transmission-log by the kind of its transmissions."""

import argparse
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

SLOW_MEGABITS_PER_SECOND = 10
# A longer pause is no backoff of a lone sender.
MAX_BACKOFF_MICROSECONDS = 300


@dataclass
class Totals:
    count: int = 0
    failed_count: int = 0
    microseconds: int = 0
    failed_microseconds: int = 0
    packet_count: int = 0


def summarize_log(path: Path, start_seconds: float, end_seconds: float) -> None:
    rows = sorted((line.split() for line in path.open()), key=lambda row: int(row[0]))
    origin = int(rows[0][0])
    totals: dict[str, Totals] = defaultdict(Totals)
    busy_until: dict[str, int] = {}
    for start_text, duration_text, cell, direction, _, rate, kind, _, packet_count, is_received in rows:
        start, duration = int(start_text), int(duration_text)
        pause = start - busy_until.get(cell, start)
        busy_until[cell] = max(busy_until.get(cell, 0), start + duration)
        if not start_seconds <= (start - origin) / 1e6 < end_seconds:
            continue
        if pause > 0:
            pauses = totals["backoff" if pause <= MAX_BACKOFF_MICROSECONDS else "idle"]
            pauses.count += 1
            pauses.microseconds += pause
        entry = totals[f"{direction} {kind}{' slow' if float(rate) < SLOW_MEGABITS_PER_SECOND else ''}"]
        if is_received == "true":
            entry.count += 1
            entry.microseconds += duration
            entry.packet_count += int(packet_count)
        else:
            entry.failed_count += 1
            entry.failed_microseconds += duration
    seconds = end_seconds - start_seconds
    percent = seconds * len(busy_until) * 1e4
    print(f"{'':26} accesses/s packets/s airtime failed/s airtime")
    for name, entry in sorted(totals.items()):
        print(
            f"{name:26} {entry.count / seconds:10.1f} {entry.packet_count / seconds:9.1f} "
            f"{entry.microseconds / percent:6.1f}% {entry.failed_count / seconds:8.1f} "
            f"{entry.failed_microseconds / percent:6.1f}%"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", type=Path)
    parser.add_argument("start_seconds", type=float)
    parser.add_argument("end_seconds", type=float)
    arguments = parser.parse_args()
    summarize_log(arguments.log, arguments.start_seconds, arguments.end_seconds)
