#!/usr/bin/env python3
"""Measures the off-site backup and its follower on real processes. See docs/performance.md.

Usage: measure.py PALLAS first-load [--history-gb 20] [--databases sqlite postgres] [--cores 0-3 4-7]
       measure.py PALLAS fleet [--sites 40] [--writes-per-second 100] [--seconds 300]
       measure.py PALLAS uplink [--writes-per-second 30] [--history-gb 0.5] [--outage-seconds 0]

`minio`, `mc`, `initdb`, `postgres` and `psql` must be on PATH. All files go into TMPDIR, and all sockets are on loopback.
"""

import argparse
import asyncio
import bisect
import contextlib
import http.client
import json
import multiprocessing
import os
import shutil
import socket
import sqlite3
import subprocess
import sys
import threading
import time
import urllib.parse
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[2] / "crates/pallas/tests/known_issues"))
from local_site import LocalSite, Node, allocate_address, wait_until

DEVICE_COUNT = 7
UPLINK_BYTES_PER_SECOND = 256_000 / 8 * 0.95
"""TCP and IP take the rest."""
UPLINK_DELAY_SECONDS = 0.3
REQUESTS = {"put": ("PUT", ""), "patch": ("PATCH", ""), "increment": ("POST", "/increment"), "delete": ("DELETE", "")}


@contextlib.contextmanager
def run_process(command: list[Any], **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    process = subprocess.Popen(command, **options)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def is_successful(*command: str) -> bool:
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


@contextlib.contextmanager
def run_s3(root: Path) -> Iterator[str]:
    """Yield the address of a server with the bucket `fleet`, and give all later processes its keys."""
    address = allocate_address()
    os.environ.update(AWS_ACCESS_KEY_ID="writer", AWS_SECRET_ACCESS_KEY="writer-secret", NO_PROXY="*")
    os.environ.update(AWS_ENDPOINT_URL=f"http://{address}", MINIO_UPDATE="off", MINIO_BROWSER="off")
    os.environ.update(MINIO_ROOT_USER="writer", MINIO_ROOT_PASSWORD="writer-secret", MC_CONFIG_DIR=str(root / "mc"))
    os.environ.update(MC_HOST_test=f"http://writer:writer-secret@{address}")
    command = ["minio", "server", "--quiet", "--address", address, "--certs-dir", root / "certificates", root / "s3"]
    with run_process(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
        wait_until(lambda: is_successful("mc", "mb", "test/fleet"), "the bucket exists")
        yield address


@contextlib.contextmanager
def run_database(kind: str, root: Path, cores: str) -> Iterator[str]:
    """Yield the URL of an empty database. PostgreSQL shares `cores` with the follower."""
    directory = root / kind
    directory.mkdir()
    if kind == "sqlite":
        yield f"sqlite://{directory}/fleet.db"
    else:
        user = "nobody" if os.geteuid() == 0 else None
        if user:
            root.chmod(0o755)
            shutil.chown(directory, user)
        initialize: list[Any] = ["initdb", "-D", directory, "-U", "pallas", "-A", "trust", "-E", "UTF8", "--no-locale"]
        subprocess.run(initialize, user=user, check=True, capture_output=True)
        host, port = allocate_address().split(":")
        command = ["taskset", "-c", cores, "postgres", "-D", directory, "-h", host, "-p", port, "-k", ""]
        with run_process(command, user=user, stderr=subprocess.DEVNULL):
            url = f"postgres://pallas@{host}:{port}/postgres"
            wait_until(lambda: is_successful("psql", url, "-c", ""), "PostgreSQL accepts connections")
            yield url
    shutil.rmtree(directory)


def run_query(url: str, statement: str) -> list[list[str]]:
    if url.startswith("sqlite://"):
        with contextlib.closing(sqlite3.connect(url.removeprefix("sqlite://"))) as connection:
            with contextlib.suppress(sqlite3.OperationalError):
                return [[str(cell) for cell in row] for row in connection.execute(statement)]
            return []
    output = subprocess.run(["psql", url, "-Atc", statement], capture_output=True, text=True, check=False).stdout
    return [line.split("|") for line in output.splitlines()]


class Fleet(LocalSite):
    def start_site(self, name: str, *server_options: str) -> tuple[Node, list[Node]]:
        fleet, address = self.root / "fleet", allocate_address(socket.SOCK_DGRAM)
        self.run_command("site", "create", name, "--fleet-dir", fleet)

        def issue_credential(role: str, node_name: str) -> Path:
            path = self.root / f"{node_name}.credential"
            options = ["--site", name, "--role", role, "--name", node_name, "--output", path]
            self.run_command("credential", "issue", "--fleet-dir", fleet, *options)
            return path

        def start_node(role: str, node_name: str, arguments: list[str]) -> Node:
            directory, http_address = self.root / node_name, allocate_address()
            options = ["--credential", issue_credential(role, node_name), "--data-dir", directory]
            if role == "server":
                self.run_command("site", "init", *options)
            command = [self.binary, *arguments, *options, "--http", http_address, "--no-multicast"]
            self.nodes.append(Node(node_name, command, directory, http_address))
            return self.nodes[-1].start()

        server = start_node("server", f"{name}-server", ["serve", "--listen", address, *server_options])
        arguments = ["device", "--storage-cap", "2GB", "--listen", "127.0.0.1:0", "--probe", address]
        devices = [start_node("device", f"{name}-{index}", arguments) for index in range(DEVICE_COUNT)]
        issue_credential("replica", name)
        wait_until(lambda: server.get_status()["state"] == "serving", f"{name} is serving")
        return server, devices

    def format_generator(self, byte_count: float, seed: int) -> list[Any]:
        size = ["--records", str(int(byte_count * 3e6 / 20e9)), "--history-bytes", str(int(byte_count))]
        return [self.binary, "lab", "generate", *size, "--devices", "600", "--seed", str(seed)]

    def import_history(self, server: Node, byte_count: float) -> None:
        with subprocess.Popen(self.format_generator(byte_count, 1), stdout=subprocess.PIPE) as generator:
            command = [self.binary, "import", "--data-dir", server.data_directory, "--format", "trace", "-"]
            subprocess.run(command, stdin=generator.stdout, check=True, capture_output=True)

    def format_follower(self, names: list[str], database_url: str, cores: str) -> list[Any]:
        command = ["taskset", "-c", cores, self.binary, "replica", "follow", "--from", "s3://fleet/{site}"]
        command += ["--database", database_url, "--cache-dir", self.root / f"cache-{cores}", "--credential"]
        return command + [self.root / f"{name}.credential" for name in names]


def send_writes(
    generator: list[Any], devices: list[tuple[str, Path]], writes_per_second: float, duration: float
) -> None:
    """Send a trace at a fixed rate. Each record has one device, given by its address and data directory."""
    connections = [http.client.HTTPConnection(address) for address, _ in devices]
    tokens = [(directory / "http-token").read_text().strip() for _, directory in devices]
    lines = subprocess.run(generator, capture_output=True, check=True).stdout.splitlines()
    start = time.monotonic()
    for number, line in enumerate(lines[: int(writes_per_second * duration)]):
        time.sleep(max(0, start + number / writes_per_second - time.monotonic()))
        write = json.loads(line)
        (method, suffix), index = REQUESTS[write["op"]], hash(write["id"]) % len(devices)
        path = f"/v1/records/{write['collection']}/{urllib.parse.quote(write['id'], safe='')}{suffix}"
        headers = {"Authorization": f"Bearer {tokens[index]}", "Content-Type": "application/json"}
        body = json.dumps(write["value"], ensure_ascii=False).encode() if method != "DELETE" else None
        connections[index].request(method, path, body, headers)
        response = connections[index].getresponse()
        assert response.status == 202, response.read()
        response.read()


def measure_delays(
    fleet: Fleet, sites: dict[str, tuple[Node, list[Node]]], database_url: str, cores: str, options: argparse.Namespace
) -> None:
    """Print how long after its server had saved a position the database had it, from samples of each second."""

    def read_positions() -> dict[str, int]:
        rows = run_query(database_url, "SELECT site, position FROM pallas_sites")
        return {name: 0 for name in sites} | {name: int(position) for name, position in rows}

    with run_process(fleet.format_follower(list(sites), database_url, cores)) as follower:
        first = {name: server.get_status()["saved_position"] for name, (server, _) in sites.items()}
        wait_until(lambda: read_positions() == first, "the database is current", 900)
        byte_count = options.writes_per_second * options.seconds * 3000
        writers = [
            multiprocessing.get_context("spawn").Process(
                target=send_writes,
                args=(
                    fleet.format_generator(byte_count, seed),
                    [(device.http_address, device.data_directory) for device in devices],
                    options.writes_per_second,
                    options.seconds,
                ),
            )
            for seed, (_, devices) in enumerate(sites.values(), start=int(time.time()))
        ]
        for writer in writers:
            writer.start()
        samples, start, cpu_seconds = [], time.monotonic(), read_cpu_seconds(follower.pid)
        with ThreadPoolExecutor(8) as pool:
            while True:
                is_writing, now = any(writer.is_alive() for writer in writers), time.monotonic()
                saved = dict(zip(sites, pool.map(lambda site: site[0].get_status()["saved_position"], sites.values())))
                stored = read_positions()
                samples.append((now, saved, stored, is_writing))
                if not is_writing and saved == stored:
                    break
                time.sleep(1)
        core_count = (read_cpu_seconds(follower.pid) - cpu_seconds) / (now - start)
        memory = Path(f"/proc/{follower.pid}/status").read_text().split("VmHWM:")[1].split()[0]
    delays = []
    for name in sites:
        positions = [stored[name] for _, _, stored, _ in samples]
        loaded = [(time_, saved[name]) for time_, saved, _, is_writing in samples if is_writing]
        delays += [samples[bisect.bisect_left(positions, saved)][0] - time_ for time_, saved in loaded]
    delays = sorted(max(0, delay) for delay in delays)
    write_count = sum(saved.values()) - sum(first.values())
    change_count = int(run_query(database_url, "SELECT COUNT(*) FROM pallas_changes")[0][0])
    assert change_count == sum(saved.values()), change_count
    print(
        f"{database_url.split(':')[0]}: {write_count} writes in {len(loaded)} samples; delay p50"
        f" {delays[len(delays) // 2]:.0f} s, p99 {delays[len(delays) * 99 // 100]:.0f} s, max {delays[-1]:.0f} s;"
        f" the follower used {core_count:.2f} cores and {int(memory) / 1e6:.2f} GB",
        flush=True,
    )


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


class Uplink:
    """A TCP proxy whose connections share one rate in each direction. It has no loss, and no slow start."""

    def __init__(self, target: str) -> None:
        self.address, self.target = allocate_address(), target
        self.is_limited, self.outage, self.byte_count, self.free_times = False, (0.0, 0.0), 0, [0.0, 0.0]
        threading.Thread(target=asyncio.run, args=[self.serve()], daemon=True).start()

    async def serve(self) -> None:
        server = await asyncio.start_server(self.connect, "127.0.0.1", int(self.address.split(":")[1]))
        await server.serve_forever()

    async def connect(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # The handshakes of TCP and TLS.
        await asyncio.sleep(4 * UPLINK_DELAY_SECONDS * self.is_limited)
        target_reader, target_writer = await asyncio.open_connection(*self.target.split(":"))
        await asyncio.gather(self.forward(reader, target_writer, 0), self.forward(target_reader, writer, 1))

    async def forward(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, direction: int) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while (data := await reader.read(1400)) and not self.outage[0] < time.monotonic() < self.outage[1]:
                if self.is_limited:
                    self.byte_count += len(data)
                    start = max(self.free_times[direction], time.monotonic() - 0.01)
                    self.free_times[direction] = start + len(data) / UPLINK_BYTES_PER_SECOND
                    await asyncio.sleep(self.free_times[direction] - time.monotonic())
                loop.call_later(UPLINK_DELAY_SECONDS * self.is_limited, writer.write, data)
        loop.call_later(UPLINK_DELAY_SECONDS, writer.close)


def measure_uplink(fleet: Fleet, s3_address: str, options: argparse.Namespace) -> None:
    uplink = Uplink(s3_address)
    os.environ["AWS_ENDPOINT_URL"] = f"http://{uplink.address}"
    site = fleet.start_site("site", "--backup-url", "s3://fleet/site")
    os.environ["AWS_ENDPOINT_URL"] = f"http://{s3_address}"
    fleet.import_history(site[0], options.history_gb * 1e9)
    status = site[0].get_status
    wait_until(lambda: status()["backup"]["offsite"]["position"] == status()["saved_position"], "the first upload")
    uplink.is_limited, uplink.outage = True, (time.monotonic() + 60, time.monotonic() + 60 + options.outage_seconds)
    with run_database(options.databases[0], fleet.root, options.cores[0]) as url:
        measure_delays(fleet, {"site": site}, url, options.cores[0], options)
    print(f"uplink: {uplink.byte_count / 1e6:.2f} MB; history: {status()['archive']['stored_bytes'] / 1e6:.1f} MB")


def measure_fleet(fleet: Fleet, options: argparse.Namespace) -> None:
    names = [f"site-{index}" for index in range(options.sites)]
    sites = {name: fleet.start_site(name, "--backup-url", f"s3://fleet/{name}") for name in names}
    for kind, cores in zip(options.databases, options.cores):
        with run_database(kind, fleet.root, cores) as url:
            measure_delays(fleet, sites, url, cores, options)


def measure_first_load(fleet: Fleet, options: argparse.Namespace) -> None:
    server, _ = fleet.start_site("site")
    fleet.import_history(server, options.history_gb * 1e9)
    fleet.run_command("backup", "--data-dir", server.data_directory, "--output", "s3://fleet/site")
    position = server.get_status()["saved_position"]
    for node in fleet.nodes:
        node.kill()
        shutil.rmtree(node.data_directory)

    def load_database(kind: str, cores: str) -> None:
        with run_database(kind, fleet.root, cores) as url:
            start, phases = time.monotonic(), dict[str, int]()
            follower = subprocess.Popen([*fleet.format_follower(["site"], url, cores), "--once"])
            while not (result := os.wait4(follower.pid, os.WNOHANG))[0]:
                for records, changes in run_query(url, "SELECT position, history_position FROM pallas_sites"):
                    done = [name for name, text in [("records", records), ("first change", changes)] if text != "0"]
                    phases = dict.fromkeys(done, round(time.monotonic() - start)) | phases
                time.sleep(1)
            duration, (_, exit_status, usage) = time.monotonic() - start, result
            counts = [run_query(url, f"SELECT COUNT(*) FROM pallas_{table}")[0][0] for table in ["records", "changes"]]
            assert (exit_status, int(counts[1])) == (0, position), (exit_status, counts)
            size = sum(path.stat().st_size for path in (fleet.root / kind).rglob("*") if path.is_file())
            print(
                f"{kind}: {counts[0]} records and {position} changes in {duration:.0f} s, {phases}; {size / 1e9:.1f} GB;"
                f" the follower used {usage.ru_utime + usage.ru_stime:.0f} core-s and {usage.ru_maxrss / 1e6:.2f} GB",
                flush=True,
            )

    with ThreadPoolExecutor() as pool:
        list(pool.map(load_database, options.databases, options.cores))


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("pallas")
    parser.add_argument("case", choices=["first-load", "fleet", "uplink"])
    parser.add_argument("--databases", nargs="+", choices=["sqlite", "postgres"], default=["sqlite", "postgres"])
    parser.add_argument("--cores", nargs="+", default=["0-3", "4-7"], help="for each database and its follower")
    defaults = {"history-gb": 20.0, "sites": 40, "writes-per-second": 100, "seconds": 300, "outage-seconds": 0}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    with Fleet(options.pallas) as fleet, run_s3(fleet.root) as s3_address:
        if options.case == "first-load":
            measure_first_load(fleet, options)
        elif options.case == "fleet":
            measure_fleet(fleet, options)
        else:
            measure_uplink(fleet, s3_address, options)


if __name__ == "__main__":
    main()
