"""Harness of the regression checks. A check takes the `pallas` binary as argv[1] and runs inside `with Site()`.

A mismatch in `check_equal` or `check_within` is the defect under test: the check continues, and exits 1 at the end of
the `with` block. A mismatch in `require_equal` is a failed control or precondition, and raises AssertionError at once.
"""

import base64
import json
import random
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from subprocess import CompletedProcess
from typing import Any

from local_site import LocalSite, Node, allocate_address, wait_until

FAST_SEAL = ["--seal-interval", "2s"]
SEVEN_VOTERS = ["--max-voters", "7", "--max-ensemble", "7"]
RESULTS: list[tuple[bool, str]] = []


def format_comparison(label: str, expected: object, actual: object) -> str:
    return f"{label}: expected {expected!r:.300}, actual {actual!r:.300}"


def check_equal(label: str, expected: object, actual: object) -> bool:
    is_equal, message = expected == actual, format_comparison(label, expected, actual)
    RESULTS.append((is_equal, message))
    print("ok:" if is_equal else "MISMATCH:", message, flush=True)
    return is_equal


def check_within(label: str, expected: object, get_actual: Callable[..., Any], timeout: float) -> bool:
    return check_equal(f"{label} within {timeout} s", expected, poll_value(get_actual, expected, timeout))


def require_equal(label: str, expected: object, actual: object) -> None:
    message = format_comparison(label, expected, actual)
    assert expected == actual, f"control failed: {message}"
    print("control:", message, flush=True)


def poll_value(get_value: Callable[..., Any], expected: object, timeout: float) -> Any:
    """Call `get_value` until it returns `expected` or `timeout` seconds have passed, and return its last result."""
    deadline = time.monotonic() + timeout
    while (value := get_value()) != expected and time.monotonic() < deadline:
        time.sleep(0.2)
    return value


def generate_text(byte_count: int, seed: int | str) -> str:
    """Return `byte_count` characters of pseudorandom Base64, which compress by at most a quarter."""
    return base64.b64encode(random.Random(seed).randbytes(byte_count)).decode()[:byte_count]


def get_state(node: Node) -> str | None:
    return node.get_status().get("state")


def kill_nodes(*nodes: Node) -> None:
    for node in nodes:
        node.kill()


def start_nodes(*nodes: Node) -> None:
    for node in nodes:
        node.start()


def upgrade_nodes(binary: str | Path, *nodes: Node) -> None:
    """Stop all of `nodes`, and then start them with `binary`."""
    kill_nodes(*nodes)
    for node in nodes:
        node.command[0] = str(binary)
    start_nodes(*nodes)


def try_start(node: Node) -> Any:
    """Start `node`. Return None once it answers, or its exit code and last log line if it exits instead."""
    log_path = Path(f"{node.data_directory}.log")
    with open(log_path, "ab") as log:
        node.process = subprocess.Popen(node.command, stdout=log, stderr=log)
    wait_until(lambda: node.process.poll() is not None or node.get_status(), f"{node.name} answers or exits")
    if node.process.poll() is None:
        return None
    return f"exit code {node.process.returncode}: {get_last_line(log_path.read_text(errors='replace'))}"


def get_last_line(text: str) -> str:
    return text.strip().rpartition("\n")[2]


def try_save(device: Node, key: str, value: Any, timeout: float) -> str:
    """PUT `value` under `key`. Return "saved", "pending" after `timeout` seconds, or the error code of a refusal."""
    _, body = device.send_request("PUT", f"/v1/records/{key}?wait=saved&timeout_ms={int(timeout * 1000)}", value)
    return body.get("state") or body["error"]


def save_records(device: Node, records: dict[str, Any]) -> None:
    for key, value in records.items():
        device.save_write("PUT", key, value)


def count_readable(device: Node, records: dict[str, Any]) -> int | str:
    """Return how many of `records` (key to value) confirmed reads return unchanged, or the first error as text."""
    readable_count = 0
    for key, value in records.items():
        code, body = device.send_request("GET", f"/v1/records/{key}?consistency=confirmed")
        if code not in (200, 404):
            return f"HTTP {code} {body['error']}"
        readable_count += body.get("value") == value
    return readable_count


def read_collection(device: Node, collection: str) -> dict[str, Any]:
    return {item["id"]: item["value"] for item in device.read_pages(f"/v1/records/{collection}")}


def list_conflict_ids(device: Node) -> list[str]:
    return [item["id"] for item in device.read_pages("/v1/conflicts")]


def define_index(device: Node, name: str, definition: dict[str, Any]) -> None:
    code, body = device.send_request("PUT", f"/v1/indexes/{name}?wait=saved", definition)
    assert code == 200, f"PUT index {name} on {device.name}: {code} {body}"


def create_subscription(device: Node, name: str, selection: dict[str, Any]) -> None:
    path = f"/v1/subscriptions/{name}"
    code, body = device.send_request("PUT", path, selection)
    assert code < 300, f"PUT {path} on {device.name}: {code} {body}"
    wait_until(lambda: device.send_request("GET", path)[1]["complete"], f"subscription {name} is complete")


def update_host(device: Node, **host_state: Any) -> None:
    code, body = device.send_request("POST", "/v1/host", host_state)
    assert code == 200, f"POST /v1/host {host_state} on {device.name}: {code} {body}"


def parse_records(ndjson: str) -> dict[str, Any]:
    """Return "collection/id" to value for the output of an export or a dry run, without the reserved collections."""
    rows = [json.loads(line) for line in ndjson.split("\n") if line]
    return {f"{row['collection']}/{row['id']}": row["value"] for row in rows if not row["collection"].startswith("_")}


def list_data_files(node: Node) -> Any:
    """Return the non-empty files of the data directory, except http-token. The credential is outside of it."""
    paths = sorted(node.data_directory.rglob("*"))
    return [path for path in paths if path.is_file() and path.stat().st_size and path.name != "http-token"]


def flip_bit(path: Any, offset: Any, bit_index: Any = 0) -> None:
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1 << bit_index
    path.write_bytes(contents)


class Site(LocalSite):
    """A site whose sockets are all on loopback, and whose servers all run with `server_options`."""

    def __init__(self, server_options: Sequence[str] = ()) -> None:
        if len(sys.argv) != 2:
            sys.exit(f"usage: {sys.argv[0]} BINARY")
        super().__init__(sys.argv[1])
        self.server_options = server_options
        self.order_count = 0

    def __exit__(self, exception_type: object, *_: object) -> None:
        kill_nodes(*self.nodes)
        mismatches = [message for is_equal, message in RESULTS if not is_equal]
        if exception_type or mismatches:
            for path in self.root.iterdir():
                if path.is_dir():
                    shutil.rmtree(path, ignore_errors=True)
                elif path.suffix != ".log":
                    path.unlink()
            print(f"logs are in {self.root}", flush=True)
        else:
            shutil.rmtree(self.root)
        if exception_type:
            return
        assert RESULTS, "the check made no comparison"
        if mismatches:
            sys.exit(f"{len(mismatches)} of {len(RESULTS)} comparisons failed; {mismatches[0]}")

    def create_server(self, name: str) -> Node:
        arguments = ["serve", "--listen", self.unused_addresses.pop(), *self.server_options]
        return self.create_node("server", name, arguments)

    def create_device(self, name: str, storage_cap: str = "128MB") -> Node:
        addresses = ["--listen", allocate_address(socket.SOCK_DGRAM), "--probe", ",".join(self.server_addresses)]
        return self.create_node("device", name, ["device", "--storage-cap", storage_cap, *addresses])

    def get_credential(self, node: Node) -> Path:
        return self.root / f"{node.name}.credential"

    def start_server(self, name: str, initialize: bool = False) -> Node:
        node = self.create_server(name)
        if initialize:
            credential = self.get_credential(node)
            self.run_command("site", "init", "--credential", credential, "--data-dir", node.data_directory)
        return node.start()

    def start_devices(self, count: int, prefix: str = "device", storage_cap: str = "128MB") -> list[Node]:
        return [self.create_device(f"{prefix}-{index}", storage_cap).start() for index in range(count)]

    def start_primary_and_devices(self, device_count: int = 8, storage_cap: str = "128MB") -> tuple[Node, list[Node]]:
        """Return (server, devices) of a new site, once every device can save writes."""
        server = self.start_server("primary", initialize=True)
        devices = self.start_devices(device_count, storage_cap=storage_cap)
        wait_until(lambda: all(node.get_status().get("has_quorum") for node in devices), "all devices have a quorum")
        return server, devices

    def capture_command(self, *arguments: Any, timeout: float = 60) -> CompletedProcess[Any]:
        """Run `pallas` and return the CompletedProcess. After `timeout` seconds, its exit code is 124."""
        try:
            return subprocess.run(
                [self.binary, *arguments], capture_output=True, encoding="utf-8", timeout=timeout, check=False
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", f"timeout after {timeout} s")

    def write_file(self, relative_path: str, text: str) -> Path:
        path = self.root / relative_path
        path.parent.mkdir(exist_ok=True)
        path.write_text(text, encoding="utf-8")
        return path

    def force_recovery(self, server: Node, timeout: float) -> str | None:
        """Request, sign and apply one order. Return None, or the error of the first step that fails."""
        self.order_count += 1
        request, order = self.root / f"request-{self.order_count}", self.root / f"order-{self.order_count}"
        for step in (
            ["request", "--data-dir", server.data_directory, "--output", request],
            ["sign", request, "--fleet-dir", self.root / "fleet", "--output", order, "--accept-loss"],
            ["force", order, "--data-dir", server.data_directory],
        ):
            result = self.capture_command("restore", *step, timeout=timeout)
            if result.returncode:
                return f"restore {step[0]}: {get_last_line(result.stderr)}"
        return None

    def recover_server(self, server: Node) -> str:
        """Return "serving" once `server` serves, by itself or after at most two orders; otherwise the last error."""
        for _ in range(2):
            if poll_value(lambda: get_state(server), "serving", 10) == "serving":
                return "serving"
            error = self.force_recovery(server, timeout=35)
        state = get_state(server)
        return state if state == "serving" else f"{state}; {error}"

    def continue_from_backup(self, backup: Path, *server_options: str) -> tuple[Node, Node]:
        """Recover a spare from `backup` on 7 new devices. Return the spare and one of them.

        The spare's command ends with `backup`, so that a test can replace the seed.
        """
        spare = self.create_server("spare")
        spare.command += [*server_options, "--seed-dir", str(backup)]
        spare.start()
        device, *_ = self.start_devices(7, "new")
        require_equal("state of the spare", "serving", self.recover_server(spare))
        return spare, device
