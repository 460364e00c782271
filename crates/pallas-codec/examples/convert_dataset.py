#!/usr/bin/env python3
"""Converts a public data set into a trace on standard output. docs/performance.md names each source."""

import argparse
import csv
import json
import random
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

START_TIME_MS = 1_767_225_600_000


@dataclass(frozen=True)
class Write:
    """A put, or a delete if `value` is None. Data without a history has one author and one time."""

    collection: str
    record_id: str
    value: object
    author: str = ""
    time_ms: int = START_TIME_MS


@dataclass(frozen=True)
class FileVersion:
    """The content of a file after a commit. `text` is None if the commit deleted the file."""

    path: str
    text: str | None
    author: str
    time_ms: int


def read_file_versions(repository: Path, *pathspecs: str) -> Iterator[FileVersion]:
    """Yields each version of the files that match `pathspecs`, oldest first."""
    git = ["git", "-C", str(repository)]
    options = ["--reverse", "--first-parent", "--raw", "--no-abbrev", "--no-renames", "--format=%at %ae"]
    log = subprocess.check_output([*git, "log", *options, "--", *pathspecs], text=True, errors="replace")
    with subprocess.Popen([*git, "cat-file", "--batch"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as blobs:
        assert blobs.stdin and blobs.stdout
        seconds, author = "0", ""
        for line in filter(None, log.splitlines()):
            if not line.startswith(":"):
                seconds, _, author = line.partition(" ")
                continue
            fields, path = line.split("\t")
            *_, blob_id, status = fields.split()
            text = None
            if status != "D":
                blobs.stdin.write(f"{blob_id}\n".encode())
                blobs.stdin.flush()
                size = blobs.stdout.readline().split()[-1]
                if size == b"missing":
                    continue
                text = blobs.stdout.read(int(size) + 1)[:-1].decode(errors="replace")
            yield FileVersion(path, text, author, 1000 * int(seconds))


def convert_json_files(repository: Path, *pathspecs: str) -> Iterator[Write]:
    """Makes each JSON file a record, and skips the versions that do not parse."""
    for version in read_file_versions(repository, *pathspecs):
        try:
            value = None if version.text is None else json.loads(version.text)
        except json.JSONDecodeError:
            continue
        yield Write("documents", version.path, value, version.author, version.time_ms)


def convert_tldr(repository: Path) -> Iterator[Write]:
    for version in read_file_versions(repository, "pages*/*.md"):
        value = None if version.text is None else {"text": version.text}
        yield Write("pages", version.path, value, version.author, version.time_ms)


def convert_fires(repository: Path) -> Iterator[Write]:
    latest_incidents: dict[str, object] = {}
    for snapshot in convert_json_files(repository, "incidents.json"):
        document = snapshot.value if isinstance(snapshot.value, dict) else {}
        incidents = [*document.get("AllYearIncidents", []), *document.get("Incidents", [])]
        for incident_id, incident in {incident["UniqueId"]: incident for incident in incidents}.items():
            if latest_incidents.get(incident_id) != incident:
                latest_incidents[incident_id] = incident
                yield Write("incidents", incident_id, incident, snapshot.author, snapshot.time_ms)


def convert_csv_files(directory: Path, *patterns: str) -> Iterator[Write]:
    for path in sorted(path for pattern in patterns for path in directory.rglob(pattern)):
        with path.open(newline="", encoding="utf-8-sig") as file:
            for row_index, row in enumerate(csv.DictReader(file)):
                yield Write("rows", f"{path.stem}-{row_index:06}", row)


def convert_fhir(directory: Path) -> Iterator[Write]:
    for path in sorted(directory.glob("*.ndjson")):
        for resource in map(json.loads, path.read_bytes().splitlines()):
            yield Write(resource["resourceType"], resource["id"], resource)


def convert_medquad(directory: Path) -> Iterator[Write]:
    for path in sorted(directory.glob("*/*.xml")):
        document = ElementTree.parse(path).getroot()
        for pair in document.iter("QAPair"):
            texts = {name.lower(): " ".join(pair.findtext(name, "").split()) for name in ("Question", "Answer")}
            value = {"url": document.get("url"), "focus": document.findtext("Focus"), **texts}
            yield Write("answers", f"{path.parent.name}/{path.stem}-{pair.get('pid')}", value)


def convert_xquad(directory: Path) -> Iterator[Write]:
    for path in sorted(directory.glob("xquad.*.json")):
        for article in json.loads(path.read_bytes())["data"]:
            for paragraph in article["paragraphs"]:
                for question in paragraph["qas"]:
                    value = {"title": article["title"], "context": paragraph["context"], **question}
                    yield Write("questions", f"{question['id']}{path.suffixes[0]}", value)


CONVERTERS: dict[str, Callable[[Path], Iterator[Write]]] = {
    "browsers": lambda source: convert_json_files(source, "css/*.json", "html/*.json", "javascript/*.json"),
    "clinical": lambda source: convert_csv_files(source, "Main-Dataset/*.csv", "challenge_data/*.csv"),
    "factbook": lambda source: convert_json_files(source, "*/??.json"),
    "fhir": convert_fhir,
    "fires": convert_fires,
    "medquad": convert_medquad,
    "tldr": convert_tldr,
    "wfp": lambda source: convert_csv_files(source, "wfp_food_prices_*.csv"),
    "xquad": convert_xquad,
}


def compose_notes(writes: Iterable[Write], note_count: int) -> Iterator[Write]:
    """Yields `note_count` records with random ids, each of which joins up to three long strings of `writes`."""
    values = (write.value.values() for write in writes if isinstance(write.value, dict))
    passages = sorted({text for texts in values for text in texts if isinstance(text, str) and len(text) >= 200})
    generator = random.Random(1)
    for _ in range(note_count):
        text = " ".join(generator.choices(passages, k=generator.randint(1, 3)))
        yield Write("notes", generator.randbytes(8).hex(), {"text": text})


def print_trace(writes: Iterable[Write]) -> None:
    devices: dict[str, int] = {}
    for write in writes:
        line = {
            "device": devices.setdefault(write.author, len(devices)),
            "time_ms": write.time_ms,
            "collection": write.collection,
            "id": write.record_id,
            **({"op": "delete"} if write.value is None else {"op": "put", "value": write.value}),
        }
        text = json.dumps(line, ensure_ascii=False, separators=(",", ":"))
        sys.stdout.buffer.write(text.encode(errors="replace") + b"\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", choices=CONVERTERS)
    parser.add_argument("source", type=Path, help="a clone of the data set's repository")
    parser.add_argument("--note-count", type=int, help="print this many notes that repeat the data set's passages")
    arguments = parser.parse_args()
    writes = CONVERTERS[arguments.dataset](arguments.source)
    print_trace(compose_notes(writes, arguments.note_count) if arguments.note_count else writes)


if __name__ == "__main__":
    main()
